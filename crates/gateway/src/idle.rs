//! Closes the sockets of clients that never say who they are or what they want, which would
//! otherwise keep their places for good. The libraries for HTTP and gRPC wait for ever.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

const LIMIT: Duration = Duration::from_secs(60);

/// When a socket is closed, if ever.
#[derive(Clone)]
pub struct Deadline(Arc<Mutex<Option<Instant>>>);

impl Deadline {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Instant::now() + LIMIT))))
    }

    pub fn lift(&self) {
        *self.0.lock() = None;
    }

    pub fn restart(&self) {
        *self.0.lock() = Some(Instant::now() + LIMIT);
    }
}

/// A socket that fails once it has to wait beyond its deadline.
pub struct Impatient<S> {
    pub socket: S,
    pub deadline: Deadline,
    timer: Pin<Box<Sleep>>,
}

impl<S: Unpin> Impatient<S> {
    pub fn new(socket: S, deadline: Deadline) -> Self {
        Self { socket, deadline, timer: Box::pin(sleep(LIMIT)) }
    }

    fn poll<T>(
        &mut self,
        cx: &mut Context,
        step: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let outcome = step(Pin::new(&mut self.socket), cx);
        let Some(at) = outcome.is_pending().then(|| *self.deadline.0.lock()).flatten() else {
            return outcome;
        };
        self.timer.as_mut().reset(at);
        ready!(self.timer.as_mut().poll(cx));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Impatient<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll(cx, |socket, cx| socket.poll_read(cx, buffer))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Impatient<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll(cx, |socket, cx| socket.poll_write(cx, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll(cx, S::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll(cx, S::poll_shutdown)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_trickle_does_not_move_the_deadline_and_a_lifted_one_never_comes() {
        let ((near, mut far), began) = (duplex(8), Instant::now());
        let mut socket = Impatient::new(near, Deadline::new());
        sleep(LIMIT / 2).await;
        far.write_u8(1).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), 1);
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(began.elapsed(), LIMIT);

        socket.deadline.lift();
        assert!(timeout(LIMIT * 10, socket.read_u8()).await.is_err());
        socket.deadline.restart();
        assert_eq!(socket.write_all(&[0; 9]).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
