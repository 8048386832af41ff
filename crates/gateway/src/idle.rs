//! Closes the sockets of clients that never say who they are or what they want, which would
//! otherwise keep their places for good. The libraries for HTTP and gRPC wait for ever.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

const LIMIT: Duration = Duration::from_secs(60);

/// When a socket is closed, if ever.
#[derive(Clone)]
pub struct Deadline(watch::Sender<Option<Instant>>);

impl Deadline {
    pub fn new() -> Self {
        Self(watch::Sender::new(Some(Instant::now() + LIMIT)))
    }

    pub fn lift(&self) {
        self.0.send_replace(None);
    }

    pub fn restart(&self) {
        self.set(LIMIT);
    }

    pub fn set(&self, from_now: Duration) {
        self.0.send_replace(Some(Instant::now() + from_now));
    }

    /// How much of the limit the client has used up, unless it has no deadline.
    pub fn used(&self) -> Option<Duration> {
        self.0.borrow().map(|at| LIMIT.saturating_sub(at.saturating_duration_since(Instant::now())))
    }

    /// Whether any other handle is left, and so the socket.
    pub fn is_shared(&self) -> bool {
        self.0.sender_count() > 1
    }

    /// Resolves once it has passed.
    pub fn passed(&self) -> impl Future<Output = ()> + use<> {
        let mut deadline = self.0.subscribe();
        async move {
            loop {
                let at = *deadline.borrow_and_update();
                let changed = match at {
                    Some(at) => timeout_at(at, deadline.changed()).await.ok(),
                    None => Some(deadline.changed().await),
                };
                let Some(Ok(())) = changed else { return };
            }
        }
    }
}

/// A socket that fails once it has to wait beyond its deadline.
pub struct Impatient<S> {
    pub socket: S,
    /// Absent once it has resolved.
    passed: Option<BoxFuture<'static, ()>>,
}

impl<S: Unpin> Impatient<S> {
    pub fn new(socket: S, deadline: &Deadline) -> Self {
        Self { socket, passed: Some(deadline.passed().boxed()) }
    }

    fn poll<T>(
        &mut self,
        cx: &mut Context,
        step: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let outcome = step(Pin::new(&mut self.socket), cx);
        if outcome.is_ready()
            || self.passed.as_mut().is_some_and(|it| it.poll_unpin(cx).is_pending())
        {
            return outcome;
        }
        self.passed = None;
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
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_trickle_does_not_move_the_deadline_and_a_lifted_one_never_comes() {
        let ((near, mut far), began) = (duplex(8), Instant::now());
        let deadline = Deadline::new();
        let mut socket = Impatient::new(near, &deadline);
        sleep(LIMIT / 2).await;
        far.write_u8(1).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), 1);
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(began.elapsed(), LIMIT);

        let mut socket = Impatient::new(socket.socket, &deadline);
        deadline.lift();
        assert!(timeout(LIMIT * 10, socket.read_u8()).await.is_err());
        deadline.restart();
        assert_eq!(socket.write_all(&[0; 9]).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
