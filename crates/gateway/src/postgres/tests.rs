//! Which thread reads a connection's requests.

use bytes::{BufMut, BytesMut};
use tidemark_base::Budget;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

use super::*;
use crate::batching::Batcher;

/// Answers each message with whether it runs in a batch. `w` stands for a batched write, and `p` for a
/// prompt one. `?` asks for another message, as a COPY does.
async fn answer(mut wire: Wire) -> Result<()> {
    loop {
        let (_, body) = next_message(&mut wire, true).await?;
        let is_batched = std::thread::current().name() == Some("client-batch");
        wire.output.put_u8(if is_batched { b'B' } else { b'-' });
        wire.batching.note_write(body.0 != "p");
        wire.is_awaited = body.0 != "?";
        if !wire.is_awaited {
            wire.next().await?;
            assert!(!wire.batching.is_batched(), "it has stopped midway");
            wire.output.put_u8(b'.');
        }
    }
}

#[tokio::test]
async fn only_a_run_of_whole_batched_writes_is_read_in_batches() {
    let closed = CancellationToken::new();
    let (batcher, _stop) =
        (Batcher::start(Default::default(), closed.clone()).unwrap(), closed.drop_guard());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let socket = Acceptor::new(listener, 2, Protocol::Postgres, None).next().await;
    Batching::spawn(&batcher, |batching| {
        let wire = Wire::new(socket, batching, &Budget::new("tests", 1 << 20));
        Box::pin(async { drop(answer(wire).await) })
    });
    let mut send = async |requests: &str| {
        let mut answers = String::new();
        for request in requests.bytes() {
            let mut message = BytesMut::from(&b"Q\0\0\0\x05"[..]);
            message.put_u8(request);
            client.write_all(&message).await.unwrap();
            answers.push(client.read_u8().await.unwrap().into());
        }
        answers
    };
    assert_eq!(send("wwwpwwww").await, "--------");
    // On a slow machine the connection may count as idle, and then has to come back.
    while send("w").await != "B" {}
    assert!(send("pwwww").await.ends_with("----"));
    while send("w").await != "B" {}
    assert!(send("?wwwww").await.ends_with(".----"));
    while send("w").await != "B" {}
    while batcher.members() > 0 {
        sleep(batching::MAX_IDLE / 10).await;
    }
    assert_eq!(send("w").await, "-");
}
