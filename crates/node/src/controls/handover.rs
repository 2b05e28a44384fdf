//! Keeps a gateway's API open while its pause is deferred, and closed during each handover.

use std::sync::Arc;
use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::io::PausePhase;

use crate::handle::NodeHandle;
use crate::serving::Inference;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Requests a pause, and returns only at [`PausePhase::Unconfirmed`]. A confirmed handover ends the event loop instead.
pub(crate) async fn drive_pause(handle: NodeHandle, inference: Arc<Inference>) {
    handle.send_input(if inference.has_http_server() { Input::GatewayPause } else { Input::Pause });
    loop {
        match handle.call_driver(|driver| driver.node.get_pause_phase()).await.ok().flatten() {
            Some(PausePhase::Deferred) => {
                if let Err(error) = inference.resume_http() {
                    handle.post_call(move |driver| driver.state.failure = Some(error));
                }
            }
            Some(PausePhase::Draining) => {
                inference.suspend_http_and_settle().await;
                handle.send_input(Input::HttpStopped);
            }
            Some(PausePhase::Unconfirmed) => return,
            Some(PausePhase::HandingOver) | None => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
