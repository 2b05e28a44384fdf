//! The layout of a local cluster's directory.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use shapeshift_node::{NodeDirectory, read_json, write_json};

/// The default of `--data-dir`.
pub const DEFAULT_DATA_DIRECTORY: &str = "shapeshift-data";
pub const FORMAT_VERSION: u32 = 1;

/// The paths within a cluster's directory.
#[derive(Clone, Debug)]
pub struct ClusterDirectory(pub PathBuf);

/// The contents of `cluster.json`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub format_version: u32,
    /// The value of `--seed`.
    pub seed: Option<u64>,
    /// Whether the run was created without a length, a configuration, a scenario or a corpus.
    #[serde(default)]
    pub is_demonstration: bool,
    /// The loopback address of every node.
    pub host: Ipv4Addr,
    pub nodes: Vec<NodeRecord>,
}

/// What a cluster remembers of one identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeRecord {
    /// Fixed for a first voter, whose address the genesis names, and kept for the others.
    pub port: u16,
    pub is_vetted: bool,
    /// Which of the scenario's machines the node runs on. A newcomer takes over that of the node it replaces.
    pub profile_index: usize,
    /// Whether churn has removed the identity permanently.
    pub has_departed: bool,
    /// Set by the audit for a node that records.
    #[serde(default)]
    pub recording_byte_limit: Option<u64>,
}

impl Manifest {
    pub fn get_address(&self, node_index: usize) -> SocketAddr {
        (self.host, self.nodes[node_index].port).into()
    }
}

impl ClusterDirectory {
    /// Written last when a cluster is created.
    pub fn get_manifest_path(&self) -> PathBuf {
        self.0.join("cluster.json")
    }

    /// Written first when a cluster is created, and locked while `local` runs.
    pub fn get_lock_path(&self) -> PathBuf {
        self.0.join("supervisor.lock")
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    pub fn get_dataset_path(&self) -> PathBuf {
        self.0.join("dataset")
    }

    /// The stages of an imported model.
    pub fn get_import_path(&self) -> PathBuf {
        self.0.join("import")
    }

    /// The running nodes.
    pub fn get_node_list_path(&self) -> PathBuf {
        self.0.join("nodes.json")
    }

    /// The saved steps of all sessions.
    pub fn get_save_log_path(&self) -> PathBuf {
        self.0.join("steps.jsonl")
    }

    pub fn get_node_directory(&self, node_index: usize) -> NodeDirectory {
        NodeDirectory(self.0.join(format!("node-{node_index:03}")))
    }

    pub fn read_manifest(&self) -> anyhow::Result<Manifest> {
        let path = self.get_manifest_path();
        let manifest: Manifest = read_json(&path)?;
        let version = manifest.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{} has format_version {version}, expected {FORMAT_VERSION}",
            path.display()
        );
        let node_count = manifest.nodes.len();
        let is_valid = manifest.host.is_loopback() && manifest.nodes.iter().all(|node| node.profile_index < node_count);
        ensure!(
            is_valid,
            "{} is invalid: host must be a loopback address and profile_index below {node_count}",
            path.display()
        );
        Ok(manifest)
    }

    pub fn write_manifest(&self, manifest: &Manifest) -> anyhow::Result<()> {
        Ok(write_json(&self.get_manifest_path(), manifest)?)
    }
}
