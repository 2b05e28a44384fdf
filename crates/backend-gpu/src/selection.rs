//! The value of `--device`.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::session::Session;
use crate::{Adapter, DeviceApi, DeviceError, DeviceKind, DeviceProperties, list_adapters};

const MAX_AUTO_CPU_PARAMETER_COUNT: usize = 4 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum DeviceSelection {
    /// The best GPU that works, for a stage that is large enough to gain from one. Never a software driver.
    #[default]
    Auto,
    Cpu,
    /// An index into [`crate::list_adapters`].
    Gpu(usize),
    /// An API and a UUID. Unlike an index, they name the same device after drivers have changed.
    Identified(DeviceApi, [u8; 16]),
}

impl DeviceSelection {
    pub fn is_auto(&self) -> bool {
        *self == Self::Auto
    }

    /// Returns the adapters that the selection permits, in the order of preference.
    pub fn list_candidates(self) -> Result<Vec<Adapter>, DeviceError> {
        match self {
            Self::Auto => Ok(rank_auto_candidates(list_adapters(), |adapter| &adapter.properties)),
            Self::Cpu => Ok(Vec::new()),
            Self::Gpu(index) => Ok(vec![find_adapter(index)?]),
            Self::Identified(api, uuid) => {
                // Some CUDA errors last until the process ends, so Vulkan on the same GPU is the second candidate.
                let mut adapters = list_adapters();
                adapters.retain(|Adapter { properties, .. }| {
                    properties.uuid == uuid && [api, DeviceApi::Vulkan].contains(&properties.api)
                });
                adapters.sort_by_key(|adapter| adapter.properties.api != api);
                if adapters.is_empty() { Err(DeviceError::UnknownId(self)) } else { Ok(adapters) }
            }
        }
    }

    /// Returns whether a stage of `parameter_count` weights may run on a GPU. Launches would outweigh a small stage's
    /// products, and one machine may run hundreds of such nodes.
    pub(crate) fn permits_gpu(self, parameter_count: usize) -> bool {
        self != Self::Cpu && !(self.is_auto() && parameter_count <= MAX_AUTO_CPU_PARAMETER_COUNT)
    }

    /// Returns the GPU on which a stage of `parameter_count` weights would run.
    pub fn find_gpu(self, parameter_count: usize) -> Option<AvailableGpu> {
        let candidates = self.permits_gpu(parameter_count).then(|| self.list_candidates())?;
        AvailableGpu::find_first(candidates.ok()?)
    }
}

/// A GPU that passes its self-test.
pub struct AvailableGpu {
    pub properties: DeviceProperties,
    /// What this process can allocate beside other programs, or all memory if the driver reports no budget.
    pub free_bytes: usize,
}

impl AvailableGpu {
    pub(crate) fn find_first(adapters: Vec<Adapter>) -> Option<Self> {
        adapters.into_iter().filter(passes_self_test).find_map(|Adapter { properties, open_driver }| {
            let free_bytes = open_driver().ok()?.query_free_bytes().unwrap_or(properties.memory_bytes);
            Some(Self { properties, free_bytes })
        })
    }
}

/// A self-test takes seconds, and the checks before a join ask once for each stage, so a process tests an adapter once.
fn passes_self_test(adapter: &Adapter) -> bool {
    static RESULTS: Mutex<BTreeMap<(String, String), bool>> = Mutex::new(BTreeMap::new());
    let DeviceProperties { name, api, .. } = &adapter.properties;
    *RESULTS.lock().entry((name.clone(), adapter.properties.get_id().to_string())).or_insert_with(|| {
        Session::open(adapter).inspect_err(|error| tracing::warn!(name, %api, %error, "cannot use a GPU")).is_ok()
    })
}

/// Returns the `devices` that `--device auto` may use, in the order of preference. CUDA reaches faster matrix instructions
/// than Vulkan does on the same GPU (`journal/gpu-backend.md`).
pub fn rank_auto_candidates<T>(
    devices: impl IntoIterator<Item = T>,
    get_properties: impl Fn(&T) -> &DeviceProperties,
) -> Vec<T> {
    let mut candidates =
        Vec::from_iter(devices.into_iter().filter(|device| get_properties(device).is_auto_candidate()));
    candidates.sort_by_key(|device| (get_properties(device).kind, get_properties(device).api != DeviceApi::Cuda));
    candidates
}

impl DeviceProperties {
    /// Returns whether `--device auto` may use the device. Others may well be slower than the CPU.
    pub fn is_auto_candidate(&self) -> bool {
        self.kind == DeviceKind::Discrete || self.kind == DeviceKind::Integrated && self.matrix_units.is_some()
    }

    pub fn get_id(&self) -> DeviceSelection {
        DeviceSelection::Identified(self.api, self.uuid)
    }
}

/// Returns the adapter with `index` in [`list_adapters`].
pub fn find_adapter(index: usize) -> Result<Adapter, DeviceError> {
    let adapters = list_adapters();
    adapters.get(index).cloned().ok_or(DeviceError::NotFound { index, device_count: adapters.len() })
}

impl FromStr for DeviceSelection {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            "cpu" => Ok(Self::Cpu),
            "gpu" => Ok(Self::Gpu(0)),
            _ => parse_gpu(text).ok_or_else(|| {
                format!("device `{text}` must be auto, cpu, gpu or gpu:INDEX, or an ID from `shapeshift devices`")
            }),
        }
    }
}

fn parse_gpu(text: &str) -> Option<DeviceSelection> {
    let (api, uuid) = match text.split_once(':')? {
        ("gpu", index) => return index.parse().ok().map(DeviceSelection::Gpu),
        ("vulkan", uuid) => (DeviceApi::Vulkan, uuid),
        ("cuda", uuid) => (DeviceApi::Cuda, uuid),
        _ => return None,
    };
    Some(DeviceSelection::Identified(api, u128::from_str_radix(uuid, 16).ok()?.to_be_bytes()))
}

impl fmt::Display for DeviceSelection {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Auto => formatter.write_str("auto"),
            Self::Cpu => formatter.write_str("cpu"),
            Self::Gpu(index) => write!(formatter, "gpu:{index}"),
            Self::Identified(api, uuid) => {
                write!(formatter, "{}:{:032x}", api.to_string().to_lowercase(), u128::from_be_bytes(*uuid))
            }
        }
    }
}

impl TryFrom<String> for DeviceSelection {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<DeviceSelection> for String {
    fn from(selection: DeviceSelection) -> Self {
        selection.to_string()
    }
}
