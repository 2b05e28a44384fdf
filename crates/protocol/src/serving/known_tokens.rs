//! The tokens of a stream that its last stage needs: the targets that it scores, and the samples that it penalizes.

use crate::inference::SampledToken;
use crate::message::{Chunk, OutputKind};

#[derive(Default)]
pub(super) struct KnownTokens {
    /// What the gateway's `Targets` message will hold, until it has arrived.
    awaited_list: Option<TokenList>,
    targets: Vec<u32>,
    /// The number of rows with `OutputKind::Scores` so far. The cache has only those of the present document.
    scored_count: usize,
    earlier_samples: Vec<u32>,
    /// The sample after each node of the last draft tree.
    tree_samples: Vec<u32>,
}

enum TokenList {
    Targets,
    /// A stream that continues an answer after a failover has not sampled its start.
    EarlierSamples,
}

impl KnownTokens {
    pub fn new(first_chunk: &Chunk) -> Self {
        let awaited_list = match first_chunk.output {
            OutputKind::Scores => Some(TokenList::Targets),
            OutputKind::Detailed { options, .. } if options.scores_prompt => Some(TokenList::Targets),
            OutputKind::Detailed { earlier_sample_count: 1.., .. } => Some(TokenList::EarlierSamples),
            _ => None,
        };
        Self { awaited_list, ..Self::default() }
    }

    pub fn awaits_gateway(&self) -> bool {
        self.awaited_list.is_some()
    }

    pub fn set_awaited_tokens(&mut self, tokens: Vec<u32>) {
        match self.awaited_list.take() {
            Some(TokenList::Targets) => self.targets = tokens,
            Some(TokenList::EarlierSamples) => self.earlier_samples = tokens,
            None => {}
        }
    }

    /// Returns the targets and the earlier samples for `chunk`, the stream's next one, which begins at `start_index`.
    pub fn advance_to_chunk(&mut self, chunk: &Chunk, mut start_index: usize) -> (Vec<u32>, Vec<u32>) {
        if chunk.output == OutputKind::Scores {
            start_index = self.scored_count;
            self.scored_count += chunk.get_row_count();
        } else if chunk.resumed_length.is_some() {
            *self = Self::default();
        }
        let tree_samples = std::mem::take(&mut self.tree_samples);
        let accepted_path = [&0].into_iter().chain(&chunk.accepted_nodes);
        self.earlier_samples.extend(accepted_path.filter_map(|node| tree_samples.get(usize::from(*node))));
        let targets = self.targets.iter().skip(start_index).take(chunk.get_row_count());
        (targets.copied().collect(), self.earlier_samples.clone())
    }

    pub fn record_result(&mut self, chunk: &Chunk, tokens: &[SampledToken]) {
        if let OutputKind::Detailed { sampling: Some(_), options, .. } = chunk.output
            && options.has_penalties()
        {
            let samples = tokens.iter().step_by(1 + usize::from(options.top_count)).map(|sample| sample.token);
            let scored_count = samples.len().saturating_sub(1 + chunk.draft_parents.len());
            self.tree_samples = samples.skip(scored_count).collect();
        }
    }
}
