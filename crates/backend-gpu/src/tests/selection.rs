//! The GPU that a node's capacity check counts.

use super::*;
use crate::{AvailableGpu, DeviceError};

#[test]
fn skip_an_adapter_that_cannot_be_opened() {
    let mut old_adapter = get_test_adapter();
    old_adapter.properties.name = "Vulkan 1.2 device".into();
    old_adapter.open_driver = Arc::new(|| Err(DeviceError::MissingFeature("Vulkan 1.3")));
    assert!(AvailableGpu::find_first(vec![old_adapter.clone()]).is_none());
    let gpu = AvailableGpu::find_first(vec![old_adapter, get_test_adapter()]).unwrap();
    assert_eq!(gpu.properties.name, get_test_adapter().properties.name);
}

#[test]
fn report_the_memory_budget_instead_of_the_heap_size() {
    let mut adapter = get_test_adapter();
    adapter.properties.memory_bytes = usize::MAX;
    let free_bytes = AvailableGpu::find_first(vec![adapter]).unwrap().free_bytes;
    assert!(free_bytes <= get_test_adapter().properties.memory_bytes, "free_bytes is {free_bytes}");
}
