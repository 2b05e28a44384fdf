//! The validators of a height, and their quorum.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::config::MAX_VALIDATOR_COUNT;
use crate::error::check_limit;
use crate::{Error, NodeId};

/// The validators that one stage contributes.
#[derive(Clone, Debug)]
pub struct Stage {
    pub validators: Vec<NodeId>,
    pub save_quorum: usize,
}

/// Validators are sorted by key, so consecutive proposers rarely belong to one stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Vec<NodeId>, usize)", into = "(Vec<NodeId>, usize)")]
pub struct Committee {
    validators: Arc<[NodeId]>,
    quorum: usize,
}

impl Committee {
    pub fn new(mut validators: Vec<NodeId>, quorum: usize) -> Result<Self, Error> {
        let validator_count = validators.len();
        check_limit("validator_count", validator_count, MAX_VALIDATOR_COUNT)?;
        if quorum <= validator_count / 2 || quorum > validator_count {
            return Err(Error::InvalidQuorum { quorum, validator_count });
        }
        validators.sort();
        match validators.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(Error::DuplicateValidator(pair[0])),
            None => Ok(Self { validators: validators.into(), quorum }),
        }
    }

    /// Uses `q = min(sum of save quorums, floor(2n / 3) + 1)`, so that a save quorum of each stage can commit.
    /// The majority of a single stage may tolerate no old disk, so `q` is at least `(n + 2) / 2`, which gives `f >= 1`.
    pub fn from_stages(stages: &[Stage]) -> Result<Self, Error> {
        let validators: Vec<_> = stages.iter().flat_map(|stage| &stage.validators).copied().collect();
        let save_quorum_sum = stages.iter().map(|stage| stage.save_quorum).sum::<usize>();
        let quorum = save_quorum_sum.max((validators.len() + 2).div_ceil(2)).min(2 * validators.len() / 3 + 1);
        Self::new(validators, quorum)
    }

    pub fn get_validators(&self) -> &[NodeId] {
        &self.validators
    }

    pub fn get_quorum(&self) -> usize {
        self.quorum
    }

    /// Returns the least count above two thirds of the validators.
    pub fn get_supermajority(&self) -> usize {
        2 * self.validators.len() / 3 + 1
    }

    /// Returns `f = 2q - n - 1`, the number of validators that may equivocate or lose their logs without a fork.
    pub fn get_fault_tolerance(&self) -> usize {
        2 * self.quorum - self.validators.len() - 1
    }

    pub fn find_index(&self, node_id: NodeId) -> Option<u16> {
        self.validators.binary_search(&node_id).ok().map(|index| index as u16)
    }
}

impl TryFrom<(Vec<NodeId>, usize)> for Committee {
    type Error = Error;

    fn try_from((validators, quorum): (Vec<NodeId>, usize)) -> Result<Self, Error> {
        Self::new(validators, quorum)
    }
}

impl From<Committee> for (Vec<NodeId>, usize) {
    fn from(committee: Committee) -> Self {
        (committee.validators.to_vec(), committee.quorum)
    }
}
