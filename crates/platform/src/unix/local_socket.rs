//! A stream socket that belongs to a directory, for processes of the same user.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tokio::net::{UnixListener, UnixStream};

const SOCKET_FILE_NAME: &str = "control.sock";

pub type LocalStream = UnixStream;

/// The address of a directory's socket. `sun_path` holds only 108 bytes, so on Linux the address goes through a
/// descriptor of the directory, which stays open as long as this value.
struct SocketAddress {
    path: PathBuf,
    _directory: File,
}

impl SocketAddress {
    fn resolve(directory: &Path) -> io::Result<Self> {
        let file = File::open(directory)?;
        let alias = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        let parent = if alias.is_dir() { &alias } else { directory };
        Ok(Self { path: parent.join(SOCKET_FILE_NAME), _directory: file })
    }
}

pub struct LocalListener(UnixListener);

impl LocalListener {
    /// Replaces the socket of `directory`. The caller must hold that directory's lock.
    pub fn bind(directory: &Path) -> io::Result<Self> {
        let address = SocketAddress::resolve(directory)?;
        match std::fs::remove_file(&address.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let listener = UnixListener::bind(&address.path)?;
        std::fs::set_permissions(&address.path, Permissions::from_mode(0o600))?;
        Ok(Self(listener))
    }

    /// Waits for the next connection from this process's user or from root. Cancelling it loses no connection.
    pub async fn accept(&self) -> io::Result<LocalStream> {
        let user_id = rustix::process::geteuid().as_raw();
        loop {
            let (stream, _) = self.0.accept().await?;
            if stream.peer_cred().is_ok_and(|peer| [0, user_id].contains(&peer.uid())) {
                return Ok(stream);
            }
            tracing::warn!("refused a control connection from another user");
        }
    }
}

/// Fails with `NotFound` or `ConnectionRefused` if no process listens in `directory`.
pub async fn connect_to_directory(directory: &Path) -> io::Result<LocalStream> {
    let address = SocketAddress::resolve(directory)?;
    UnixStream::connect(&address.path).await
}
