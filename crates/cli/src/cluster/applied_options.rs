//! The options of `local` that have already taken effect.
//!
//! `local` holds the founders' keys, and signs a proposal for an option only when it differs from this record. Comparing
//! it with the ledger instead would make an unchanged command undo the founders' later decisions.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_node::{read_json, write_json};
use shapeshift_testbed::cluster::Cluster;

/// The contents of `applied-options.json`.
#[derive(Serialize, Deserialize)]
pub struct AppliedOptions {
    pub total_steps: u64,
    pub rotation_interval: Duration,
    /// The time limit at which `local` ended training before `total_steps`.
    pub reached_time_limit: Option<Duration>,
}

fn get_path(cluster: &Cluster) -> PathBuf {
    cluster.directory.0.join("applied-options.json")
}

impl AppliedOptions {
    /// Reads the record. Without one, the options are those that created the genesis.
    pub fn read_record(cluster: &Cluster) -> anyhow::Result<Self> {
        let (path, config) = (get_path(cluster), &cluster.genesis.config);
        if path.exists() {
            return Ok(read_json(&path)?);
        }
        Ok(Self {
            total_steps: config.training.steps,
            rotation_interval: config.rotation.interval,
            reached_time_limit: None,
        })
    }

    pub fn write_record(&self, cluster: &Cluster) -> anyhow::Result<()> {
        Ok(write_json(&get_path(cluster), self)?)
    }
}
