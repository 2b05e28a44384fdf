//! A stage state as a safetensors file.
//!
//! Each weight matrix is stored under its layout name, in F32, or in F64 if the state has a master copy. After the
//! first update the file also has `optimizer.momentum` (BF16, in buffer order) and `optimizer.second_moments`, and with
//! the whitened codec `whitening.directions` and `whitening.eigenvalues`.
//!
//! A state with [`BoundaryBases`] has format version 2 and their digest in the metadata. Its last tensor is
//! `boundary_bases`, unless the bases are stored separately.
//!
//! A rounded state has format version 3, with or without bases. Its matrices are the U8 bytes of [`RoundedMatrix`], its
//! momentum is `optimizer.momentum.NAME` for each trained one, and its directions are in BF16.

use bytes::Bytes;
use safetensors::{Dtype, SafeTensors};
use serde_json::{Map, json};

use crate::codec::whitened::{Subspace, UnitMatrix};
use crate::numeric::{Bf16, Element, are_all_finite};
use crate::optimizer::{OptimizerState, get_second_moment_count};
use crate::rounding::{MatrixValues, RoundedMatrix};
use crate::state::convert_values;
use crate::{BoundaryBases, Layout, MatrixLayout, ModelConfig, ModelError, StageState, StageWeights};

const BASIS_DIGEST_KEY: &str = "basis_digest";
const ROPE_THETA_KEY: &str = "rope_theta";
const BASES_NAME: &str = "boundary_bases";
const MOMENTUM_NAME: &str = "optimizer.momentum";
const SECOND_MOMENTS_NAME: &str = "optimizer.second_moments";
const DIRECTIONS_NAME: &str = "whitening.directions";
const EIGENVALUES_NAME: &str = "whitening.eigenvalues";
const DATA_SEED_NAME: &str = "data_seed";
const ROUNDED_FORMAT_VERSION: u64 = 3;

/// Keeps a part of a state alive for as long as a part of its file refers to it.
struct SharedView<T>(T, fn(&T) -> &[u8]);

impl<T> AsRef<[u8]> for SharedView<T> {
    fn as_ref(&self) -> &[u8] {
        self.1(&self.0)
    }
}

/// A name, a type, a shape and the contents.
type Tensor = (String, Dtype, Vec<usize>, Bytes);

fn create_vector(name: impl Into<String>, dtype: Dtype, bytes: Bytes) -> Tensor {
    (name.into(), dtype, vec![bytes.len() * 8 / dtype.bitsize()], bytes)
}

fn copy_bytes<T: Element>(values: &[T]) -> Bytes {
    Bytes::copy_from_slice(bytemuck::cast_slice(values))
}

fn get_momentum_name(matrix: &MatrixLayout) -> String {
    format!("{MOMENTUM_NAME}.{}", matrix.name)
}

/// Returns one tensor for each of the `rounded` matrices, which are the first of `layout`.
fn list_rounded_tensors(
    layout: &Layout,
    rounded: &[RoundedMatrix],
    get_name: fn(&MatrixLayout) -> String,
) -> Vec<Tensor> {
    let matrices = layout.get_matrices().iter().zip(rounded);
    matrices.map(|(matrix, rounded)| create_vector(get_name(matrix), Dtype::U8, rounded.get_bytes().clone())).collect()
}

impl StageState {
    /// Serializes the state with `step` and `epoch` as metadata. Equal states give equal bytes.
    pub fn to_safetensors(&self, step: u64, epoch: u64) -> Vec<u8> {
        self.to_safetensors_parts(step, epoch, true).concat()
    }

    fn list_weight_tensors(&self) -> Vec<Tensor> {
        let weights = self.get_weights();
        let (dtype, bytes) = match (weights.get_stored_values(), &self.master_copy) {
            (MatrixValues::Rounded(rounded), _) => {
                return list_rounded_tensors(weights.get_layout(), rounded, |matrix| matrix.name.clone());
            }
            (_, Some(values)) => (Dtype::F64, copy_bytes(values)),
            _ => (Dtype::F32, Bytes::from_owner(SharedView(weights.clone(), |it| bytemuck::cast_slice(it.as_slice())))),
        };
        let create_tensor = |matrix: &MatrixLayout| {
            let [start, end] = [matrix.offset, matrix.get_range().end].map(|index| index * dtype.bitsize() / 8);
            (matrix.name.clone(), dtype, vec![matrix.row_count, matrix.column_count], bytes.slice(start..end))
        };
        weights.get_layout().get_matrices().iter().map(create_tensor).collect()
    }

    fn list_optimizer_tensors(&self) -> Vec<Tensor> {
        let [directions, eigenvalues] = Subspace::concatenate_all(&self.optimizer.subspaces);
        let (directions, momentum) = match &self.optimizer.momentum {
            MatrixValues::Rounded(rounded) => (
                create_vector(DIRECTIONS_NAME, Dtype::BF16, copy_bytes::<Bf16>(&convert_values(&directions))),
                list_rounded_tensors(self.get_weights().get_layout(), rounded, get_momentum_name),
            ),
            MatrixValues::Dense(_) => {
                let bytes = Bytes::from_owner(SharedView(self.optimizer.clone(), |it| match &it.momentum {
                    MatrixValues::Dense(values) => bytemuck::cast_slice(values),
                    MatrixValues::Rounded(_) => &[],
                }));
                (
                    create_vector(DIRECTIONS_NAME, Dtype::F32, copy_bytes(&directions)),
                    vec![create_vector(MOMENTUM_NAME, Dtype::BF16, bytes)],
                )
            }
        };
        let second_moments = create_vector(SECOND_MOMENTS_NAME, Dtype::F32, copy_bytes(&self.optimizer.second_moments));
        let eigenvalues = create_vector(EIGENVALUES_NAME, Dtype::F32, copy_bytes(&eigenvalues));
        [second_moments, directions, eigenvalues].into_iter().chain(momentum).collect()
    }

    /// Returns the consecutive parts of [`Self::to_safetensors`] without copying the weights or the momentum.
    pub fn to_safetensors_parts(&self, step: u64, epoch: u64, includes_bases: bool) -> Vec<Bytes> {
        let (weights, optimizer) = (self.get_weights(), &self.optimizer);
        let mut tensors = [self.list_weight_tensors(), self.list_optimizer_tensors()].concat();
        tensors.push(create_vector(DATA_SEED_NAME, Dtype::U8, self.get_data_seed().to_vec().into()));
        let bases = self.get_encoded_bases().filter(|_| includes_bases);
        tensors.extend(bases.map(|bases| create_vector(BASES_NAME, Dtype::U8, bases.bytes.clone())));
        tensors.retain(|(.., bytes)| !bytes.is_empty());

        // `safetensors::serialize` writes metadata in hash order, which differs between processes.
        let basis_digest = self.get_encoded_bases().map(|bases| bases.digest);
        let mut metadata = json!({
            "format_version": get_format_version(weights.is_rounded(), basis_digest).to_string(),
            "stage_index": weights.get_stage_index().to_string(),
            "update_count": optimizer.update_count.to_string(),
            "step": step.to_string(),
            "epoch": epoch.to_string(),
        });
        if let Some(digest) = basis_digest {
            metadata[BASIS_DIGEST_KEY] = blake3::Hash::from(digest).to_string().into();
        }
        if let Some(rope_theta) = optimizer.rope_theta {
            metadata[ROPE_THETA_KEY] = rope_theta.to_string().into();
        }
        let mut header = Map::from_iter([("__metadata__".to_owned(), metadata)]);
        let mut offset = 0;
        for (name, dtype, shape, bytes) in &tensors {
            let entry = json!({ "dtype": dtype, "shape": shape, "data_offsets": [offset, offset + bytes.len()] });
            header.insert(name.clone(), entry);
            offset += bytes.len();
        }
        let mut header = serde_json::Value::Object(header);
        header.sort_all_objects();
        let mut header = header.to_string().into_bytes();
        header.resize(header.len().next_multiple_of(8), b' ');
        let header = [&(header.len() as u64).to_le_bytes()[..], &header].concat().into();
        std::iter::once(header).chain(tensors.into_iter().map(|(.., bytes)| bytes)).collect()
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
        let is_rounded = read_integer("format_version")? == ROUNDED_FORMAT_VERSION;
        for (key, expected) in
            [("format_version", get_format_version(is_rounded, basis_digest)), ("stage_index", stage_index as u64)]
        {
            let actual = read_integer(key)?;
            if actual != expected {
                return Err(create_error(format!("{key} is {actual}, expected {expected}")));
            }
        }

        let layout = Layout::new(config, stage_index);
        let first_tensor = tensors.tensor(&layout.get_matrices()[0].name).map_err(create_error)?;
        let has_master_copy = first_tensor.dtype() == Dtype::F64 && basis_digest.is_none() && !is_rounded;
        let master_copy = has_master_copy.then(|| read_weights::<f64>(&tensors, &layout, Dtype::F64)).transpose()?;
        let values = if is_rounded {
            read_rounded_matrices(&tensors, layout.get_matrices(), |matrix| matrix.name.clone())?
        } else {
            let values = match &master_copy {
                Some(master_copy) => convert_values(master_copy),
                None => read_weights::<f32>(&tensors, &layout, Dtype::F32)?,
            };
            check_finite("weights", &values)?;
            MatrixValues::Dense(values)
        };
        let mut optimizer = OptimizerState { update_count: read_integer("update_count")?, ..Default::default() };
        let rope_theta = header.metadata().as_ref().and_then(|metadata| metadata.get(ROPE_THETA_KEY));
        optimizer.rope_theta = rope_theta.map(|text| text.parse()).transpose().map_err(create_error)?;
        optimizer.rope_theta.into_iter().try_for_each(crate::rope::check_rope_theta)?;
        let mut momentum_tensor_count = 0;
        if optimizer.update_count > 0 {
            let (matrices, value_count) = (layout.get_trainable_matrices(), layout.get_trainable_value_count());
            (optimizer.momentum, momentum_tensor_count) = match is_rounded {
                true => (read_rounded_matrices(&tensors, matrices, get_momentum_name)?, matrices.len()),
                false => (
                    MatrixValues::Dense(read_vector(&tensors, MOMENTUM_NAME, Dtype::BF16, value_count)?),
                    value_count.min(1),
                ),
            };
            let second_moment_count = matrices.iter().map(get_second_moment_count).sum();
            optimizer.second_moments = read_vector(&tensors, SECOND_MOMENTS_NAME, Dtype::F32, second_moment_count)?;
        }
        if tensors.tensor(DIRECTIONS_NAME).is_ok() {
            optimizer.subspaces = read_subspaces(&tensors, &layout, is_rounded)?;
        }
        let used_count = layout.get_matrices().len()
            + usize::from(basis_digest.is_some() && tensors.tensor(BASES_NAME).is_ok())
            + 2 * usize::from(!optimizer.subspaces.is_empty())
            + momentum_tensor_count
            + usize::from(!optimizer.second_moments.is_empty());
        ModelError::check_length("the stage file's tensor list", tensors.len(), used_count + 1)?;
        let data_seed = bytemuck::pod_read_unaligned(read_tensor(&tensors, DATA_SEED_NAME, Dtype::U8, &[32])?);
        Ok(Self::from_parts(
            StageWeights::from_stored_values(config, stage_index, values),
            master_copy,
            optimizer,
            data_seed,
        ))
    }
}

fn get_format_version(is_rounded: bool, basis_digest: Option<[u8; 32]>) -> u64 {
    if is_rounded { ROUNDED_FORMAT_VERSION } else { 1 + u64::from(basis_digest.is_some()) }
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

fn read_rounded_matrices<T>(
    file: &SafeTensors,
    matrices: &[MatrixLayout],
    get_name: fn(&MatrixLayout) -> String,
) -> Result<MatrixValues<T>, ModelError> {
    let read_matrix = |matrix| {
        let name = get_name(matrix);
        let byte_count = file.tensor(&name).map_err(create_error)?.data().len();
        RoundedMatrix::from_bytes(Bytes::copy_from_slice(read_tensor(file, &name, Dtype::U8, &[byte_count])?), matrix)
    };
    matrices.iter().map(read_matrix).collect::<Result<_, _>>().map(MatrixValues::Rounded)
}

fn read_subspaces(file: &SafeTensors, layout: &Layout, is_rounded: bool) -> Result<Vec<Subspace>, ModelError> {
    let mut subspaces = Vec::from_iter(UnitMatrix::list_matrices(layout).iter().map(Subspace::new));
    let (directions, eigenvalues): (Vec<_>, Vec<_>) =
        subspaces.iter_mut().map(|subspace| (&mut subspace.directions, &mut subspace.eigenvalues)).unzip();
    for (name, parts) in [(DIRECTIONS_NAME, directions), (EIGENVALUES_NAME, eigenvalues)] {
        let length = parts.iter().map(|part| part.len()).sum();
        let values = match is_rounded && name == DIRECTIONS_NAME {
            true => convert_values(&read_vector::<Bf16>(file, name, Dtype::BF16, length)?),
            false => read_vector(file, name, Dtype::F32, length)?,
        };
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
