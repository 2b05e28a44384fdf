//! A named pipe whose random name is in a file of the directory. By default, only the pipe's creator and the
//! administrators can write to it, and Tokio refuses remote clients.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::windows::named_pipe::{ClientOptions, NamedPipeServer, ServerOptions};
use tokio::sync::Mutex;
use windows_sys::Win32::Foundation::ERROR_PIPE_BUSY;

const NAME_FILE_NAME: &str = "control.pipe";
/// The pipe is busy from one client's arrival until the listener has created the next instance.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub trait Pipe: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Pipe for T {}

pub type LocalStream = Box<dyn Pipe>;

fn format_pipe_name(id: u128) -> String {
    format!(r"\\.\pipe\shapeshift-{id}")
}

pub struct LocalListener {
    name: String,
    next_instance: Mutex<NamedPipeServer>,
}

impl LocalListener {
    pub fn bind(directory: &Path) -> io::Result<Self> {
        let id = rand::random();
        let name = format_pipe_name(id);
        let next_instance = ServerOptions::new().first_pipe_instance(true).create(&name)?.into();
        std::fs::write(directory.join(NAME_FILE_NAME), id.to_string())?;
        Ok(Self { name, next_instance })
    }

    pub async fn accept(&self) -> io::Result<LocalStream> {
        let mut next_instance = self.next_instance.lock().await;
        let result = next_instance.connect().await;
        let instance = std::mem::replace(&mut *next_instance, ServerOptions::new().create(&self.name)?);
        result.map(|()| Box::new(instance) as LocalStream)
    }
}

pub async fn connect_to_directory(directory: &Path) -> io::Result<LocalStream> {
    // The file is incomplete while a listener writes it.
    let id = std::fs::read_to_string(directory.join(NAME_FILE_NAME))?.parse().map_err(|_| io::ErrorKind::NotFound)?;
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        match ClientOptions::new().open(format_pipe_name(id)) {
            Err(error) if error.raw_os_error() != Some(ERROR_PIPE_BUSY as i32) => return Err(error),
            Err(error) if Instant::now() >= deadline => return Err(io::Error::new(io::ErrorKind::WouldBlock, error)),
            Err(_) => tokio::time::sleep(BUSY_POLL_INTERVAL).await,
            Ok(client) => return Ok(Box::new(client)),
        }
    }
}
