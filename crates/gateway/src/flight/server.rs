//! HTTP/2 for Flight's sockets, each of which may be read [in batches](crate::batching).
//!
//! A socket has a task, and so has each call on it. All of them run where the socket is read, so a
//! call that is not a small ingest moves the socket back before it does its work.

use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::rt::Executor;
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};
use tonic::body::Body;
use tonic::codegen::{Service, http};

use super::adbc::Told;
use super::receipt::Receipt;
use super::socket::Caller;
use crate::Shared;
use crate::accept::Socket;
use crate::batching::{Batching, MAX_IDLE, Place};
use crate::idle::Impatient;

/// HTTP/2's own limit of 16 KiB would cut a batch into many frames, each read and copied apart.
const MAX_FRAME_BYTES: u32 = 1 << 20;
const MAX_CALLS_PER_SOCKET: u32 = 64;
/// A longer call would take several periods to arrive.
const MAX_BATCHED_BYTES: usize = 256 << 10;
const DO_PUT: &str = "/arrow.flight.protocol.FlightService/DoPut";

/// Starts one socket's calls.
#[derive(Clone)]
struct Calls {
    place: Arc<Place>,
    running: Arc<AtomicUsize>,
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Calls {
    fn execute(&self, call: F) {
        let running = self.running.clone();
        running.fetch_add(1, SeqCst);
        self.place.clone().spawn(Box::pin(async move {
            call.await;
            running.fetch_sub(1, SeqCst);
        }));
    }
}

/// Serves one socket until its client leaves, or the gateway closes and its calls have ended.
pub async fn serve<S>(socket: Socket, batching: Batching, service: S, shared: Arc<Shared>)
where
    S: Service<http::Request<Body>, Response = http::Response<Body>, Error = Infallible>,
    S: Service<http::Request<Body>, Future: Send + 'static> + Clone,
{
    let (caller, place) = (Caller::new(&socket, shared.clone()), batching.place().clone());
    let calls = Calls { place: place.clone(), running: Arc::default() };
    let (batching, called_at) = (Arc::new(Mutex::new(batching)), Mutex::new(Instant::now()));
    let told = Told::default();
    let call = |mut request: http::Request<Incoming>| {
        *called_at.lock() = Instant::now();
        if request.uri().path() != DO_PUT {
            place.set(false);
        }
        let (receipt, bytes) = (Receipt::new(place.clone()), Arc::new(AtomicUsize::new(0)));
        request.extensions_mut().insert(caller.clone());
        request.extensions_mut().insert(told.clone());
        request.extensions_mut().insert(receipt.clone());
        let request = request.map(|body| counted(body, bytes.clone(), place.clone()));
        let (response, batching, calls) =
            (service.clone().call(request), batching.clone(), calls.clone());
        async move {
            let response = response.await;
            let is_alone = calls.running.load(SeqCst) == 1;
            let fits = is_alone && receipt.is_ingest() && bytes.load(SeqCst) <= MAX_BATCHED_BYTES;
            let mut batching = batching.lock();
            batching
                .note_write(fits && receipt.saved.get().is_some_and(|it| it.pace.awaits_period()));
            calls.place.set(batching.end_request());
            response
        }
    };
    let deadline = socket.deadline.clone();
    let socket = Following { socket, place: place.clone(), is_batched: false };
    let mut connection = pin!(
        Builder::new(calls.clone())
            .max_concurrent_streams(MAX_CALLS_PER_SOCKET)
            .max_frame_size(MAX_FRAME_BYTES)
            .serve_connection(TokioIo::new(Impatient::new(socket, &deadline)), service_fn(call))
    );
    // A call moves the socket into a batch, and that wakes this task.
    let idle = async || {
        std::future::poll_fn(|_| if place.is_batched() { Poll::Ready(()) } else { Poll::Pending })
            .await;
        while called_at.lock().elapsed() < MAX_IDLE {
            sleep(MAX_IDLE).await;
        }
    };
    let closing = shared.sessions.closing.child_token();
    loop {
        tokio::select! {
            biased;
            _ = &mut connection => return,
            () = closing.cancelled() => break,
            () = idle() => place.set(false),
        }
    }
    connection.as_mut().graceful_shutdown();
    _ = connection.await;
}

/// The same body, which counts its bytes and leaves the batch once they are many.
fn counted(body: Incoming, total: Arc<AtomicUsize>, place: Arc<Place>) -> Body {
    Body::new(body.map_frame(move |frame| {
        let bytes = frame.data_ref().map_or(0, |data| data.len());
        if total.fetch_add(bytes, SeqCst) + bytes > MAX_BATCHED_BYTES {
            place.set(false);
        }
        frame
    }))
}

/// A socket that moves to its place when it is next used.
struct Following {
    socket: Socket,
    place: Arc<Place>,
    is_batched: bool,
}

impl Following {
    fn follow(&mut self, cx: &Context) -> io::Result<Pin<&mut Socket>> {
        let Self { socket, place, is_batched } = self;
        place.mover.register(cx.waker());
        if *is_batched != place.is_batched() {
            *is_batched = !*is_batched;
            socket.move_to(place.watcher(*is_batched))?;
        }
        Ok(Pin::new(socket))
    }
}

impl AsyncRead for Following {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.follow(cx)?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Following {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.follow(cx)?.poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.follow(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.follow(cx)?.poll_shutdown(cx)
    }
}
