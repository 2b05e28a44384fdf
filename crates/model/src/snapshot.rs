//! A stage state as a safetensors file.
//!
//! Each weight matrix is stored under its layout name, in F32, or in F64 if the state has a master copy. After the
//! first update the file also has `optimizer.momentum` (BF16, in buffer order) and `optimizer.second_moments`, and with
//! the whitened codec `whitening.directions` and `whitening.eigenvalues`.
//!
//! A state with [`BoundaryBases`] has format version 2 and their digest in the metadata. Its last tensor is
//! `boundary_bases`, unless the bases are stored separately.

use std::sync::Arc;

use bytes::Bytes;
use safetensors::{Dtype, SafeTensors};
use serde_json::{Map, json};

use crate::codec::whitened::{Subspace, UnitMatrix};
use crate::numeric::{Element, are_all_finite};
use crate::optimizer::{OptimizerState, get_second_moment_count};
use crate::state::convert_values;
use crate::{BoundaryBases, Layout, ModelConfig, ModelError, StageState, StageWeights};

const BASIS_DIGEST_KEY: &str = "basis_digest";
const BASES_NAME: &str = "boundary_bases";
const MOMENTUM_NAME: &str = "optimizer.momentum";
const SECOND_MOMENTS_NAME: &str = "optimizer.second_moments";
const DIRECTIONS_NAME: &str = "whitening.directions";
const EIGENVALUES_NAME: &str = "whitening.eigenvalues";
const DATA_SEED_NAME: &str = "data_seed";

/// Keeps a state alive for as long as a part of its file refers to it.
struct StateView(Arc<StageState>, fn(&StageState) -> &[u8]);

impl AsRef<[u8]> for StateView {
    fn as_ref(&self) -> &[u8] {
        self.1(&self.0)
    }
}

impl StageState {
    /// Serializes the state with `step` and `epoch` as metadata. Equal states give equal bytes.
    pub fn to_safetensors(&self, step: u64, epoch: u64) -> Vec<u8> {
        let bases = self.get_encoded_bases().map_or(&[][..], |bases| &bases.bytes);
        let [header, small_tensors] = self.encode_small_parts(step, epoch, bases);
        let (momentum, data_seed) = (self.get_momentum_bytes(), self.get_data_seed());
        [&header, self.get_weight_bytes(), &small_tensors, momentum, &data_seed, bases].concat()
    }

    /// Returns the consecutive parts of [`Self::to_safetensors`] without copying the weights or the momentum.
    pub fn to_safetensors_parts(self: Arc<Self>, step: u64, epoch: u64, includes_bases: bool) -> Vec<Bytes> {
        let bases = self.get_encoded_bases().filter(|_| includes_bases).map(|bases| bases.bytes.clone());
        let [header, small_tensors] =
            self.encode_small_parts(step, epoch, bases.as_deref().unwrap_or_default()).map(Bytes::from);
        let [weights, momentum] = [Self::get_weight_bytes, Self::get_momentum_bytes]
            .map(|get_bytes| Bytes::from_owner(StateView(self.clone(), get_bytes)));
        [header, weights, small_tensors, momentum, self.get_data_seed().to_vec().into()]
            .into_iter()
            .chain(bases)
            .collect()
    }

    fn get_weight_bytes(&self) -> &[u8] {
        self.master_copy.as_deref().map_or(bytemuck::cast_slice(self.get_weights().as_slice()), bytemuck::cast_slice)
    }

    fn get_momentum_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.optimizer.momentum)
    }

    /// Returns the bytes before the weights, and those between the weights and the momentum.
    fn encode_small_parts(&self, step: u64, epoch: u64, bases: &[u8]) -> [Vec<u8>; 2] {
        let (weights, optimizer, data_seed) = (self.get_weights(), &self.optimizer, self.get_data_seed());
        let [directions, eigenvalues] = Subspace::concatenate_all(&optimizer.subspaces);
        let mut tensors: Vec<(&str, Dtype, Vec<usize>, &[u8])> = Vec::new();
        for matrix in weights.get_layout().get_matrices() {
            let (dtype, bytes) = match &self.master_copy {
                Some(values) => (Dtype::F64, bytemuck::cast_slice(&values[matrix.get_range()])),
                None => (Dtype::F32, bytemuck::cast_slice(&weights.as_slice()[matrix.get_range()])),
            };
            tensors.push((&matrix.name, dtype, vec![matrix.row_count, matrix.column_count], bytes));
        }
        for (name, dtype, bytes) in [
            (SECOND_MOMENTS_NAME, Dtype::F32, bytemuck::cast_slice(&optimizer.second_moments)),
            (DIRECTIONS_NAME, Dtype::F32, bytemuck::cast_slice(&directions)),
            (EIGENVALUES_NAME, Dtype::F32, bytemuck::cast_slice(&eigenvalues)),
            (MOMENTUM_NAME, Dtype::BF16, bytemuck::cast_slice(&optimizer.momentum)),
            (DATA_SEED_NAME, Dtype::U8, &data_seed[..]),
            (BASES_NAME, Dtype::U8, bases),
        ] {
            if !bytes.is_empty() {
                tensors.push((name, dtype, vec![bytes.len() * 8 / dtype.bitsize()], bytes));
            }
        }

        // `safetensors::serialize` writes metadata in hash order, which differs between processes.
        let basis_digest = self.get_encoded_bases().map(|bases| bases.digest);
        let mut metadata = json!({
            "format_version": get_format_version(basis_digest).to_string(),
            "stage_index": weights.get_stage_index().to_string(),
            "update_count": optimizer.update_count.to_string(),
            "step": step.to_string(),
            "epoch": epoch.to_string(),
        });
        if let Some(digest) = basis_digest {
            metadata[BASIS_DIGEST_KEY] = blake3::Hash::from(digest).to_string().into();
        }
        let mut header = Map::from_iter([("__metadata__".to_owned(), metadata)]);
        let mut offset = 0;
        for (name, dtype, shape, bytes) in &tensors {
            let entry = json!({ "dtype": dtype, "shape": shape, "data_offsets": [offset, offset + bytes.len()] });
            header.insert((*name).to_owned(), entry);
            offset += bytes.len();
        }
        let mut header = serde_json::Value::Object(header).to_string().into_bytes();
        header.resize(header.len().next_multiple_of(8), b' ');
        let header_length = (header.len() as u64).to_le_bytes();
        let small_tensors =
            [&optimizer.second_moments[..], &directions, &eigenvalues].map(bytemuck::cast_slice::<f32, u8>);
        [[&header_length[..], &header].concat(), small_tensors.concat()]
    }

    /// Inverts [`Self::to_safetensors`]. Refuses another stage, another shape and non-finite values. The digest is
    /// computed from the contents, so the caller detects corruption by comparing it with the expected one.
    pub fn from_safetensors(config: &ModelConfig, stage_index: usize, bytes: &[u8]) -> Result<Self, ModelError> {
        let interior = Self::read_interior(config, stage_index, bytes)?;
        let Some(expected_digest) = read_basis_digest(bytes) else { return Ok(interior) };
        let tensors = SafeTensors::deserialize(bytes).map_err(create_error)?;
        let bases =
            read_tensor(&tensors, BASES_NAME, Dtype::U8, &[BoundaryBases::get_byte_count(config, stage_index)])?;
        let bases = BoundaryBases::decode(config, stage_index, Bytes::copy_from_slice(bases))?;
        if bases.get_encoded().digest != expected_digest {
            return Err(create_error(format!("{BASES_NAME} does not match metadata {BASIS_DIGEST_KEY}")));
        }
        Ok(interior.with_bases(bases.into()))
    }

    /// Like [`Self::from_safetensors`], but returns a state without the file's [`BoundaryBases`], which may be absent.
    pub(crate) fn read_interior(config: &ModelConfig, stage_index: usize, bytes: &[u8]) -> Result<Self, ModelError> {
        let (tensors, basis_digest) =
            (SafeTensors::deserialize(bytes).map_err(create_error)?, read_basis_digest(bytes));
        let (_, header) = SafeTensors::read_metadata(bytes).map_err(create_error)?;
        let read_integer = |key: &str| {
            let value = header.metadata().as_ref().and_then(|metadata| metadata.get(key)?.parse::<u64>().ok());
            value.ok_or_else(|| create_error(format!("metadata {key} is missing or not an integer")))
        };
        for (key, expected) in
            [("format_version", get_format_version(basis_digest)), ("stage_index", stage_index as u64)]
        {
            let actual = read_integer(key)?;
            if actual != expected {
                return Err(create_error(format!("{key} is {actual}, expected {expected}")));
            }
        }

        let layout = Layout::new(config, stage_index);
        let first_tensor = tensors.tensor(&layout.get_matrices()[0].name).map_err(create_error)?;
        let has_master_copy = first_tensor.dtype() == Dtype::F64 && basis_digest.is_none();
        let master_copy = has_master_copy.then(|| read_weights::<f64>(&tensors, &layout, Dtype::F64)).transpose()?;
        let values = match &master_copy {
            Some(master_copy) => convert_values(master_copy),
            None => read_weights::<f32>(&tensors, &layout, Dtype::F32)?,
        };
        let mut optimizer = OptimizerState { update_count: read_integer("update_count")?, ..Default::default() };
        if optimizer.update_count > 0 {
            let second_moment_count = layout.get_matrices().iter().map(get_second_moment_count).sum();
            optimizer.momentum = read_vector(&tensors, MOMENTUM_NAME, Dtype::BF16, layout.get_trainable_value_count())?;
            optimizer.second_moments = read_vector(&tensors, SECOND_MOMENTS_NAME, Dtype::F32, second_moment_count)?;
        }
        if tensors.tensor(DIRECTIONS_NAME).is_ok() {
            optimizer.subspaces = read_subspaces(&tensors, &layout)?;
        }
        let used_count = layout.get_matrices().len()
            + usize::from(basis_digest.is_some() && tensors.tensor(BASES_NAME).is_ok())
            + 2 * usize::from(!optimizer.subspaces.is_empty())
            + usize::from(!optimizer.momentum.is_empty())
            + usize::from(!optimizer.second_moments.is_empty());
        ModelError::check_length("the stage file's tensor list", tensors.len(), used_count + 1)?;
        check_finite("weights", &values)?;
        let data_seed = bytemuck::pod_read_unaligned(read_tensor(&tensors, DATA_SEED_NAME, Dtype::U8, &[32])?);
        Ok(Self::from_parts(StageWeights::new(config, stage_index, values)?, master_copy, optimizer, data_seed))
    }
}

fn get_format_version(basis_digest: Option<[u8; 32]>) -> u64 {
    if basis_digest.is_some() { 2 } else { 1 }
}

/// Returns the digest of the [`BoundaryBases`] that the header of a stage file names, if it is readable and has one.
pub fn read_basis_digest(file: &[u8]) -> Option<[u8; 32]> {
    let (_, header) = SafeTensors::read_metadata(file).ok()?;
    Some(blake3::Hash::from_hex(header.metadata().as_ref()?.get(BASIS_DIGEST_KEY)?).ok()?.into())
}

fn create_error(reason: impl ToString) -> ModelError {
    ModelError::InvalidSnapshot { reason: reason.to_string() }
}

fn check_finite<T: Element>(name: &str, values: &[T]) -> Result<(), ModelError> {
    if are_all_finite(values) { Ok(()) } else { Err(ModelError::NonFinite { name: name.to_owned() }) }
}

fn read_tensor<'a>(file: &SafeTensors<'a>, name: &str, dtype: Dtype, shape: &[usize]) -> Result<&'a [u8], ModelError> {
    let tensor = file.tensor(name).map_err(create_error)?;
    if (tensor.dtype(), tensor.shape()) != (dtype, shape) {
        let (actual_dtype, actual_shape) = (tensor.dtype(), tensor.shape());
        return Err(create_error(format!("{name} is {actual_dtype} {actual_shape:?}, expected {dtype} {shape:?}")));
    }
    Ok(tensor.data())
}

fn read_weights<T: Element>(file: &SafeTensors, layout: &Layout, dtype: Dtype) -> Result<Vec<T>, ModelError> {
    let mut values = vec![T::zeroed(); layout.get_value_count()];
    for matrix in layout.get_matrices() {
        let bytes = read_tensor(file, &matrix.name, dtype, &[matrix.row_count, matrix.column_count])?;
        bytemuck::cast_slice_mut(&mut values[matrix.get_range()]).copy_from_slice(bytes);
    }
    Ok(values)
}

fn read_subspaces(file: &SafeTensors, layout: &Layout) -> Result<Vec<Subspace>, ModelError> {
    let mut subspaces = Vec::from_iter(UnitMatrix::list_matrices(layout).iter().map(Subspace::new));
    let (directions, eigenvalues): (Vec<_>, Vec<_>) =
        subspaces.iter_mut().map(|subspace| (&mut subspace.directions, &mut subspace.eigenvalues)).unzip();
    for (name, parts) in [(DIRECTIONS_NAME, directions), (EIGENVALUES_NAME, eigenvalues)] {
        let values = read_vector(file, name, Dtype::F32, parts.iter().map(|part| part.len()).sum())?;
        parts.into_iter().flatten().zip(values).for_each(|(target, value)| *target = value);
    }
    Ok(subspaces)
}

/// Reads a one-dimensional tensor, which the file omits if `length` is 0.
fn read_vector<T: Element>(file: &SafeTensors, name: &str, dtype: Dtype, length: usize) -> Result<Vec<T>, ModelError> {
    if length == 0 {
        return Ok(Vec::new());
    }
    let values = bytemuck::pod_collect_to_vec(read_tensor(file, name, dtype, &[length])?);
    check_finite(name, &values)?;
    Ok(values)
}
