//! The GPU that a node's capacity check counts.

use super::*;
use crate::selection::rank_auto_candidates;
use crate::{AvailableGpu, DeviceApi, DeviceError, DeviceKind};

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

#[test]
fn skip_an_adapter_that_fails_its_self_test() {
    let mut faulty_adapter =
        faults::intercept_adapter(Arc::new(|program| Ok(program.is_none_or(|it| it.kernel.name != "product"))));
    faulty_adapter.properties.name = "device without products".into();
    assert!(AvailableGpu::find_first(vec![faulty_adapter.clone()]).is_none());
    let gpu = AvailableGpu::find_first(vec![faulty_adapter, get_test_adapter()]).unwrap();
    assert_eq!(gpu.properties.name, get_test_adapter().properties.name);
}

#[test]
fn prefer_cuda_and_then_vulkan_on_hardware() {
    let create_adapter = |(kind, api)| {
        let mut adapter = get_test_adapter();
        (adapter.properties.kind, adapter.properties.api) = (kind, api);
        adapter
    };
    let [vulkan, cuda] = [DeviceApi::Vulkan, DeviceApi::Cuda].map(|api| (DeviceKind::Discrete, api));
    let adapters = [vulkan, cuda, (DeviceKind::Software, DeviceApi::Vulkan)].map(create_adapter);
    let candidates = rank_auto_candidates(adapters, |adapter| &adapter.properties);
    assert_eq!(Vec::from_iter(candidates.iter().map(|it| (it.properties.kind, it.properties.api))), [cuda, vulkan]);
}
