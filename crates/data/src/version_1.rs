//! The preparation rules of the first release, where they differ from the current ones. They never create a
//! dataset; they only recognize and repair one that was prepared from given options.

use std::path::Path;

use crate::error::DataError;
use crate::prepare::PrepareOptions;
use crate::selection::{CorpusFiles, list_files};
use crate::source::Format;

/// The rules by which a corpus is selected, parsed and cut, in the order of their releases.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) enum Rules {
    /// Drops blank lines by default, and encodes each part of a long document as a separate text.
    Version1,
    /// Releases 0.2.0 and 0.3.0. See [`crate::version_3`].
    Version3,
    /// Releases 0.4.0 and 0.5.0. They pass tool calls and their results to the template as written, add no stop token
    /// to a reply, ignore `fix_mistral_regex` and some fields of a conversation, and detect only strict JSON.
    Version5,
    #[default]
    Current,
}

pub(crate) fn select_files(options: &PrepareOptions) -> Result<CorpusFiles, DataError> {
    let list_split = |paths| list_files(paths, |entry| !entry.file_name().to_string_lossy().starts_with(['.', '_']));
    Ok(CorpusFiles { training: list_split(&options.corpus)?, validation: list_split(&options.validation_corpus)? })
}

pub(crate) fn infer_format(path: &Path) -> Format {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
    let extensions = name.split_once('.').unwrap_or_default().1;
    let extension = extensions.rsplit('.').find(|extension| !["gz", "gzip", "zst", "zstd"].contains(extension));
    extension.and_then(|extension| extension.parse().ok()).unwrap_or(Format::Text)
}
