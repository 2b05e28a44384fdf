//! The value of `--device`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Adapter, DeviceError, DeviceKind, DeviceProperties, list_adapters};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum DeviceSelection {
    /// The best GPU that works, for a stage that is large enough to gain from one. Never a software driver.
    #[default]
    Auto,
    Cpu,
    /// An index into [`crate::list_adapters`].
    Gpu(usize),
}

impl DeviceSelection {
    pub fn is_auto(&self) -> bool {
        *self == Self::Auto
    }

    pub(crate) fn list_candidates(self) -> Result<Vec<Adapter>, DeviceError> {
        Ok(match self {
            Self::Auto => {
                list_adapters().into_iter().filter(|adapter| adapter.properties.is_auto_candidate()).collect()
            }
            Self::Cpu => Vec::new(),
            Self::Gpu(index) => vec![find_adapter(index)?],
        })
    }
}

impl DeviceProperties {
    /// Returns whether `--device auto` may use the device. Others may well be slower than the CPU.
    pub fn is_auto_candidate(&self) -> bool {
        self.kind == DeviceKind::Discrete || self.kind == DeviceKind::Integrated && self.matrix_units.is_some()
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
            _ => (text.strip_prefix("gpu:").and_then(|index| index.parse().ok()).map(Self::Gpu))
                .ok_or_else(|| format!("device `{text}` must be auto, cpu, gpu or gpu:INDEX")),
        }
    }
}

impl fmt::Display for DeviceSelection {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Auto => formatter.write_str("auto"),
            Self::Cpu => formatter.write_str("cpu"),
            Self::Gpu(index) => write!(formatter, "gpu:{index}"),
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
