//! Append-only line files of bounded size, for the event history and the log.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use shapeshift_platform::files::{create_private_options, read_exact_at, read_file_id, read_path_id};

/// Writes lines to `path`. At `max_bytes` the file is renamed to `path.1`, which replaces the previous one.
pub struct RollingFile {
    path: PathBuf,
    file: File,
    byte_count: u64,
    max_bytes: u64,
    /// The last write failed or was made by another process, so it may have left an incomplete line.
    needs_termination: bool,
}

impl RollingFile {
    /// Opens `path` for appending.
    pub fn open(path: &Path, max_bytes: u64) -> io::Result<Self> {
        let file = create_private_options().create(true).read(true).append(true).open(path)?;
        let byte_count = file.metadata()?.len();
        Ok(Self { path: path.to_owned(), file, byte_count, max_bytes, needs_termination: true })
    }

    /// Terminates a line that a crash or a full disk left incomplete, so that it does not corrupt the next one.
    fn terminate_last_line(&mut self) -> io::Result<()> {
        let mut last_byte = [b'\n'];
        if let Some(offset) = self.file.metadata()?.len().checked_sub(1) {
            read_exact_at(&self.file, &mut last_byte, offset)?;
        }
        if last_byte == [b'\n'] { Ok(()) } else { self.file.write_all(b"\n") }
    }

    fn roll_file(&mut self) -> io::Result<()> {
        // On a full disk, an earlier call may have renamed the file and failed to create the next.
        if self.path.exists() {
            std::fs::rename(&self.path, self.path.with_added_extension("1"))?;
        }
        *self = Self::open(&self.path, self.max_bytes)?;
        Ok(())
    }
}

/// Each call must pass whole lines, so that no line spans two files.
impl Write for RollingFile {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        if self.byte_count > 0 && self.byte_count + lines.len() as u64 > self.max_bytes {
            self.roll_file()?;
        }
        if std::mem::replace(&mut self.needs_termination, true) {
            self.terminate_last_line()?;
        }
        self.file.write_all(lines)?;
        self.needs_termination = false;
        self.byte_count += lines.len() as u64;
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Follows a [`RollingFile`] that another process writes, like `tail -F`.
pub struct LineFollower {
    path: PathBuf,
    reader: Option<BufReader<File>>,
    partial_line: Vec<u8>,
}

impl LineFollower {
    /// Starts at the oldest retained line. The file need not exist yet.
    pub fn new(path: &Path) -> Self {
        let reader = File::open(path.with_added_extension("1")).ok().map(BufReader::new);
        Self { path: path.to_owned(), reader, partial_line: Vec::new() }
    }

    /// Returns the complete lines that were written since the last call, without terminators.
    pub fn read_new_lines(&mut self) -> Vec<Vec<u8>> {
        let mut lines = Vec::new();
        // The replacement is opened first, so that nothing can be appended to the old file after it was drained.
        let replacement = self.open_replacement();
        self.drain_reader(&mut lines);
        if replacement.is_some() {
            self.reader = replacement.map(BufReader::new);
            self.partial_line.clear();
            self.drain_reader(&mut lines);
        }
        lines
    }

    fn open_replacement(&self) -> Option<File> {
        let open_id = self.reader.as_ref().and_then(|reader| read_file_id(reader.get_ref()).ok());
        (open_id != Some(read_path_id(&self.path).ok()?)).then(|| File::open(&self.path).ok()).flatten()
    }

    fn drain_reader(&mut self, lines: &mut Vec<Vec<u8>>) {
        let Some(reader) = &mut self.reader else { return };
        while reader.read_until(b'\n', &mut self.partial_line).is_ok_and(|byte_count| byte_count > 0) {
            if self.partial_line.pop_if(|byte| *byte == b'\n').is_some() {
                lines.push(std::mem::take(&mut self.partial_line));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follower_sees_every_line_once_while_the_files_stay_bounded() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events.jsonl");
        let mut follower = LineFollower::new(&path);
        let mut file = RollingFile::open(&path, 40).unwrap();
        let mut lines = Vec::new();
        for index in 0..99 {
            file.write_all(format!("{index:03}\n").as_bytes()).unwrap();
            if index % 7 == 0 {
                lines.extend(follower.read_new_lines());
            }
        }
        assert_eq!(lines, (0..99).map(|index| format!("{index:03}").into_bytes()).collect::<Vec<_>>());
        assert_eq!(LineFollower::new(&path).read_new_lines().len(), 19);
    }

    #[test]
    fn incomplete_line_does_not_corrupt_the_next_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events.jsonl");
        std::fs::write(&path, "torn").unwrap();
        RollingFile::open(&path, 100).unwrap().write_all(b"whole\n").unwrap();
        assert_eq!(LineFollower::new(&path).read_new_lines(), [b"torn".to_vec(), b"whole".to_vec()]);
    }
}
