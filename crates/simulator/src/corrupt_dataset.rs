//! A dataset whose files are damaged while the nodes read them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use shapeshift_data::{Dataset, DatasetManifest, FileStore, VerifiedReader, encode_shard};

use crate::scenario::VOCABULARY_SIZE;

/// One read in this many returns other valid tokens.
const LOCAL_CORRUPTION_PERIOD: usize = 17;
/// The same for the remote reads that replace those. The pass then fails, and is repeated.
const REMOTE_CORRUPTION_PERIOD: usize = 11;

struct CorruptingStore {
    files: BTreeMap<String, Vec<u8>>,
    corruption_period: usize,
    read_count: AtomicUsize,
}

impl FileStore for CorruptingStore {
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let contents = self.files.get(name).ok_or(io::ErrorKind::NotFound)?;
        let is_corrupt = (self.read_count.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(self.corruption_period);
        Ok(contents[range.start as usize..range.end as usize].iter().map(|byte| byte ^ u8::from(is_corrupt)).collect())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        name.into()
    }
}

/// Returns the nodes' dataset with the training and validation tokens in `splits`.
pub(crate) fn create_corrupt_dataset(splits: [&[u32]; 2]) -> Dataset {
    let vocabulary_size = VOCABULARY_SIZE as usize;
    let shards = splits.map(|tokens| encode_shard(tokens, vocabulary_size));
    let [training, validation] = shards.each_ref().map(|(shard, _)| vec![shard.clone()]);
    let manifest = DatasetManifest { format_version: 1, vocabulary_size, tokenizer: None, training, validation };
    let files = BTreeMap::from(shards.map(|(shard, contents)| (manifest.get_shard_file(&shard).name, contents)));
    let [local, remote] = [LOCAL_CORRUPTION_PERIOD, REMOTE_CORRUPTION_PERIOD].map(|corruption_period| {
        Arc::new(CorruptingStore { files: files.clone(), corruption_period, read_count: 0.into() })
            as Arc<dyn FileStore>
    });
    let reader = VerifiedReader::new(vec![local], Box::new(move || vec![remote.clone()]));
    Dataset::from_reader(Arc::new(manifest), &Arc::new(reader)).expect("byte tokens need no tokenizer file")
}
