//! Tensor-by-tensor reading of single or sharded safetensors files, so memory is bounded by one stage.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use half::{bf16, f16};
use safetensors::Dtype;
use safetensors::tensor::{Metadata, TensorInfo};
use serde::Deserialize;

use crate::ImportError;
use crate::error::read_json;

pub(crate) const SINGLE_FILE_NAME: &str = "model.safetensors";
pub(crate) const INDEX_FILE_NAME: &str = "model.safetensors.index.json";
const MAX_HEADER_BYTE_COUNT: u64 = 100 << 20;

#[derive(Deserialize)]
struct ShardIndex {
    weight_map: BTreeMap<String, String>,
}

/// Returns the names of the safetensors files of the model in `directory`.
pub(crate) fn list_weight_files(directory: &Path) -> Result<BTreeSet<String>, ImportError> {
    let index_path = directory.join(INDEX_FILE_NAME);
    if directory.join(SINGLE_FILE_NAME).exists() || !index_path.exists() {
        return Ok(BTreeSet::from([SINGLE_FILE_NAME.to_owned()]));
    }
    let file_names: BTreeSet<String> = read_json::<ShardIndex>(&index_path)?.weight_map.into_values().collect();
    match file_names.iter().find(|name| Path::new(name).file_name() != Some(name.as_ref())) {
        Some(name) => Err(ImportError::from_file(&index_path, format!("shard {name:?} is not a plain file name"))),
        None => Ok(file_names),
    }
}

struct TensorLocation {
    path: PathBuf,
    /// The file offset that `info.data_offsets` are relative to.
    data_offset: u64,
    info: TensorInfo,
}

/// The tensors of a model directory.
pub(crate) struct Checkpoint {
    tensors: BTreeMap<String, TensorLocation>,
}

impl Checkpoint {
    pub(crate) fn open(directory: &Path) -> Result<Self, ImportError> {
        let mut tensors = BTreeMap::new();
        for file_name in list_weight_files(directory)? {
            let path = directory.join(file_name);
            let (data_offset, header) = read_header(&path).map_err(|error| ImportError::from_file(&path, error))?;
            for (name, info) in header.tensors() {
                tensors.insert(name, TensorLocation { path: path.clone(), data_offset, info: info.clone() });
            }
        }
        // A model that was saved without its head lacks the prefix, which `transformers` adds.
        if !tensors.keys().any(|name| name.starts_with("model.")) {
            let add_prefix = |name: String| if name.starts_with("lm_head.") { name } else { format!("model.{name}") };
            tensors = tensors.into_iter().map(|(name, location)| (add_prefix(name), location)).collect();
        }
        Ok(Self { tensors })
    }

    pub(crate) fn list_names(&self) -> impl Iterator<Item = &str> {
        self.tensors.keys().map(String::as_str)
    }

    /// Reads a floating-point tensor that must have `shape` and finite values.
    pub(crate) fn read_tensor(&self, name: &str, shape: &[usize]) -> Result<Vec<f32>, ImportError> {
        let TensorLocation { path, data_offset, info } =
            self.tensors.get(name).ok_or_else(|| ImportError::from_tensor(name, "missing from the weight files"))?;
        if info.shape != shape {
            return Err(ImportError::from_tensor(name, format!("shape is {:?}, expected {shape:?}", info.shape)));
        }
        let (start, end) = info.data_offsets;
        let mut bytes = vec![0; end - start];
        File::open(path)
            .and_then(|mut file| {
                file.seek(SeekFrom::Start(data_offset + start as u64))?;
                file.read_exact(&mut bytes)
            })
            .map_err(|error| ImportError::from_file(path, error))?;
        let values: Vec<f32> = match info.dtype {
            Dtype::F32 => bytes.as_chunks().0.iter().map(|&value| f32::from_le_bytes(value)).collect(),
            Dtype::BF16 => bytes.as_chunks().0.iter().map(|&value| bf16::from_le_bytes(value).to_f32()).collect(),
            Dtype::F16 => bytes.as_chunks().0.iter().map(|&value| f16::from_le_bytes(value).to_f32()).collect(),
            dtype => return Err(ImportError::from_tensor(name, format!("type is {dtype}, expected F32, BF16 or F16"))),
        };
        match values.iter().position(|value| !value.is_finite()) {
            Some(index) => Err(ImportError::from_tensor(name, format!("element {index} is {}", values[index]))),
            None => Ok(values),
        }
    }
}

/// Returns the offset of the data section and the header, checked against the file's length.
fn read_header(path: &Path) -> io::Result<(u64, Metadata)> {
    let mut file = File::open(path)?;
    let mut prefix = [0; 8];
    file.read_exact(&mut prefix)?;
    let header_length = u64::from_le_bytes(prefix);
    if header_length > MAX_HEADER_BYTE_COUNT {
        return Err(io::Error::other(format!("header length {header_length} exceeds {MAX_HEADER_BYTE_COUNT}")));
    }
    let header: Metadata = serde_json::from_reader(io::BufReader::new((&file).take(header_length)))?;
    let data_offset = 8 + header_length;
    let (actual, expected) = (file.metadata()?.len(), data_offset.saturating_add(header.data_len() as u64));
    if actual != expected {
        return Err(io::Error::other(format!("file has {actual} bytes, expected {expected}")));
    }
    Ok((data_offset, header))
}
