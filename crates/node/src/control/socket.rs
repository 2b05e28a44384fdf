//! Length-prefixed JSON frames over a directory's owner-only socket.

use std::io::{self, ErrorKind};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shapeshift_platform::local_socket::{LocalListener, LocalStream, connect_to_directory};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const FORMAT_VERSION: u8 = 1;
const MAX_FRAME_BYTES: usize = 64 << 20;

/// Accepts connections from processes of the same user.
pub struct Listener(LocalListener);

impl Listener {
    /// Replaces the socket in `directory`. The caller must hold that directory's lock.
    pub fn bind(directory: &Path) -> io::Result<Self> {
        LocalListener::bind(directory).map(Self)
    }

    /// Waits for the next connection from this process's user or from an administrator.
    pub async fn accept(&self) -> Connection {
        loop {
            match self.0.accept().await {
                Ok(stream) => return Connection(stream),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a control connection");
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                }
            }
        }
    }
}

/// One end of a control connection.
pub struct Connection(LocalStream);

impl Connection {
    /// Connects to the process that listens in `directory`.
    pub async fn connect(directory: &Path) -> io::Result<Self> {
        connect_to_directory(directory).await.map(Self)
    }

    /// Sends one frame.
    pub async fn write_frame<T: Serialize>(&mut self, value: &T) -> io::Result<()> {
        let mut frame = vec![FORMAT_VERSION, 0, 0, 0, 0];
        serde_json::to_writer(&mut frame, value)?;
        let byte_count = check_frame_length(frame.len() - 5)? as u32;
        frame[1..5].copy_from_slice(&byte_count.to_be_bytes());
        self.0.write_all(&frame).await
    }

    /// Receives one frame. Fails with `UnexpectedEof` when the other end has closed the connection.
    pub async fn read_frame<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let version = self.0.read_u8().await?;
        if version != FORMAT_VERSION {
            let message = format!("control frame has format version {version}, expected {FORMAT_VERSION}");
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        let byte_count = check_frame_length(self.0.read_u32().await? as usize)?;
        Ok(serde_json::from_slice(&self.read_bytes(byte_count).await?)?)
    }

    /// Sends bytes whose count an earlier frame has announced.
    pub async fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes).await
    }

    /// Receives exactly `byte_count` bytes. Memory is allocated only as they arrive.
    pub async fn read_bytes(&mut self, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        if (&mut self.0).take(byte_count as u64).read_to_end(&mut bytes).await? < byte_count {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        Ok(bytes)
    }
}

fn check_frame_length(byte_count: usize) -> io::Result<usize> {
    if byte_count > MAX_FRAME_BYTES {
        let message = format!("control frame of {byte_count} bytes exceeds the limit of {MAX_FRAME_BYTES}");
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    Ok(byte_count)
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tokio::net::UnixStream;

    use super::*;

    #[tokio::test]
    async fn exchanges_frames_in_a_directory_with_a_long_path() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("d".repeat(200));
        std::fs::create_dir(&directory).unwrap();
        drop(Listener::bind(&directory).unwrap());
        let listener = Listener::bind(&directory).unwrap();
        let mode = std::fs::metadata(directory.join("control.sock")).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);

        let mut client = Connection::connect(&directory).await.unwrap();
        client.write_frame(&("status", 7_u64)).await.unwrap();
        assert_eq!(listener.accept().await.read_frame::<(String, u64)>().await.unwrap(), ("status".into(), 7));
    }

    #[tokio::test]
    async fn refuses_an_oversized_frame_and_an_unknown_version() {
        for (header, expected) in [([FORMAT_VERSION, 255, 255, 255, 255], "exceeds"), ([9, 0, 0, 0, 0], "version 9")] {
            let (mut writer, reader) = UnixStream::pair().unwrap();
            writer.write_all(&header).await.unwrap();
            let error = Connection(reader).read_frame::<u8>().await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
