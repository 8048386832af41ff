//! The exchange as fragments see it, on the simulated network.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_base::{Code, NodeId, Result};
use tidemark_exchange::{
    Event, Exchange, ExchangeId, Flow, Input, Limits, MAX_BLOCK_BYTES, Output, Pool,
};
use tidemark_net::sim::{Faults, Network};
use tokio::time::{Instant, sleep, timeout};

const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const SMALL: Limits = Limits { output_bytes: 4000, input_bytes: 4000, pool_bytes: 8000 };
const MINUTE: Duration = Duration::from_secs(60);

fn id(edge: u32) -> ExchangeId {
    ExchangeId { job: 1, edge }
}

fn pair(network: &Network, limits: Limits) -> [Exchange; 2] {
    [ONE, TWO].map(|node| Exchange::start(network.node(node), limits))
}

fn block(number: usize) -> Bytes {
    format!("{number:1000}").into()
}

async fn produce(mut output: Output, blocks: usize) -> Result<Flow> {
    for number in 0..blocks {
        if output.send(block(number), 1).await? == Flow::Closed {
            return Ok(Flow::Closed);
        }
    }
    output.finish("trailer".into()).await.map(|()| Flow::Open)
}

/// Checks the blocks of a single sender, and counts them.
async fn consume(mut input: Input) -> Result<usize> {
    let mut blocks = 0;
    while let Some(event) = input.next().await? {
        match event {
            Event::Block { payload, .. } => assert_eq!(payload, block(blocks)),
            Event::End { trailer, .. } => {
                assert_eq!(trailer, "trailer");
                continue;
            }
        }
        blocks += 1;
    }
    Ok(blocks)
}

#[tokio::test(start_paused = true)]
async fn a_delayed_close_goes_with_the_next_message_or_else_alone() {
    let network = Network::new(0);
    let [one, two] = pair(&network, Limits::default());
    for (edge, has_reply) in [(1, true), (2, false)] {
        let input = two.input(Pool::Epoch, id(edge), &[ONE]).with_delayed_closes();
        // A sender that has yet to get the first Pull is sent another, which takes the Close along.
        sleep(Duration::from_millis(1)).await;
        let producing = tokio::spawn(produce(one.output(Pool::Epoch, id(edge), TWO), 0));
        assert_eq!(consume(input).await, Ok(0));
        let consumed_at = Instant::now();
        let _pulling = has_reply.then(|| two.input(Pool::Epoch, id(9), &[ONE]));
        assert_eq!(producing.await.unwrap(), Ok(Flow::Open));
        let expected_ms = if has_reply { 0..10 } else { 10..60 };
        let waited = consumed_at.elapsed();
        assert!(expected_ms.contains(&waited.as_millis()), "{waited:?} on edge {edge}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_channel_survives_loss_and_a_long_partition() {
    for seed in 0..20 {
        let network = Network::new(seed);
        let (min_delay, max_delay) = (Duration::ZERO, Duration::from_millis(20));
        network.set_faults(Faults { loss: 0.2, duplication: 0.2, min_delay, max_delay });
        let [one, two] = pair(&network, SMALL);
        let partition = async {
            sleep(Duration::from_secs(1)).await;
            for (from, to) in [(ONE, TWO), (TWO, ONE)] {
                network.cut(&Network::address_of(from), &Network::address_of(to));
            }
            sleep(MINUTE).await;
            network.heal();
        };
        let (output, input) =
            (one.output(Pool::Epoch, id(0), TWO), two.input(Pool::Epoch, id(0), &[ONE]));
        let (sent, taken, ()) = tokio::join!(produce(output, 100), consume(input), partition);
        assert_eq!((sent, taken), (Ok(Flow::Open), Ok(100)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_result_takes_one_trip_if_its_input_is_open_and_two_if_not() {
    let network = Network::new(0);
    let trip = Duration::from_millis(10);
    network.set_faults(Faults { min_delay: trip, max_delay: trip, ..Faults::default() });
    let [one, two] = pair(&network, Limits::default());
    // The first exchange makes the connections.
    for (edge, is_input_first, trips) in [(0, true, None), (1, true, Some(1)), (2, false, Some(2))]
    {
        let open_input = || tokio::spawn(consume(two.input(Pool::Epoch, id(edge), &[ONE])));
        let open_output = || tokio::spawn(produce(one.output(Pool::Epoch, id(edge), TWO), 3));
        let (input, output) =
            (is_input_first.then(open_input), (!is_input_first).then(open_output));
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        let (input, output) =
            (input.unwrap_or_else(open_input), output.unwrap_or_else(open_output));
        assert_eq!(input.await.unwrap(), Ok(3));
        assert!(trips.is_none_or(|trips| start.elapsed() == trip * trips));
        output.await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_largest_block_passes_small_limits_and_is_not_copied_within_a_node() {
    let [one, two] = pair(&Network::new(0), SMALL);
    let largest = Bytes::from(vec![7; MAX_BLOCK_BYTES]);
    for (to, receiver) in [(ONE, &one), (TWO, &two)] {
        let mut output = one.output(Pool::Query, id(0), to);
        let mut input = receiver.input(Pool::Query, id(0), &[ONE]);
        output.send(largest.clone(), 1).await.unwrap();
        let Ok(Some(Event::Block { payload, .. })) = input.next().await else { panic!("no block") };
        assert!(payload == largest && (payload.as_ptr() == largest.as_ptr()) == (to == ONE));
        assert!(output.send(vec![0; MAX_BLOCK_BYTES + 1].into(), 1).await.is_err());
        assert_eq!(input.next().await.unwrap_err().code, Code::LIMIT_EXCEEDED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_output_is_a_failure_and_not_an_end() {
    let [one, two] = pair(&Network::new(0), SMALL);
    for (to, receiver) in [(ONE, &one), (TWO, &two)] {
        let early = receiver.input(Pool::Query, id(0), &[ONE]);
        (0..2).for_each(|edge| drop(one.output(Pool::Query, id(edge), to)));
        sleep(MINUTE).await;
        for input in [early, receiver.input(Pool::Query, id(1), &[ONE])] {
            assert_eq!(consume(input).await.unwrap_err().code, Code::CONNECTION_FAILURE);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_input_frees_its_senders_and_all_memory() {
    let [one, two] = pair(&Network::new(0), SMALL);
    for (to, receiver) in [(ONE, &one), (TWO, &two)] {
        let inputs = [0, 1, 2].map(|edge| receiver.input(Pool::Query, id(edge), &[ONE]));
        let parked = tokio::spawn(produce(one.output(Pool::Query, id(0), to), 1000));
        sleep(MINUTE).await;
        assert!(one.stats().retained_bytes > 0 && receiver.stats().buffered_bytes > 0);
        drop(inputs);
        assert_eq!(parked.await.unwrap(), Ok(Flow::Closed));
        assert_eq!(produce(one.output(Pool::Query, id(1), to), 1000).await, Ok(Flow::Closed));
        assert_eq!(timeout(MINUTE, one.output(Pool::Query, id(2), to).closed()).await, Ok(Ok(())));
        for stats in [one.stats(), two.stats()] {
            assert_eq!(
                (stats.open_channels, stats.retained_bytes, stats.buffered_bytes),
                (0, 0, 0)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_restarts_fails_the_channel_whether_or_not_it_had_opened() {
    let network = Network::new(0);
    let [one, two] = pair(&network, SMALL);
    let _ends = (two.input(Pool::Epoch, id(0), &[ONE]), two.output(Pool::Epoch, id(0), ONE));
    let outputs =
        [0, 1].map(|edge| tokio::spawn(produce(one.output(Pool::Epoch, id(edge), TWO), 1000)));
    let inputs = [0, 1].map(|edge| tokio::spawn(consume(one.input(Pool::Epoch, id(edge), &[TWO]))));
    sleep(MINUTE).await;
    let _restarted = Exchange::start(network.node(TWO), SMALL);
    for (output, input) in outputs.into_iter().zip(inputs) {
        assert_eq!(output.await.unwrap().unwrap_err().code, Code::CONNECTION_FAILURE);
        assert_eq!(input.await.unwrap().unwrap_err().code, Code::CONNECTION_FAILURE);
    }
    assert_eq!(
        consume(two.input(Pool::Epoch, id(9), &[ONE])).await.unwrap_err().code,
        Code::SHUTTING_DOWN
    );
}

/// An ordered merge, or a join, leaves some inputs untouched while it waits for another.
#[tokio::test(start_paused = true)]
async fn stalled_inputs_that_fill_the_pool_do_not_block_the_one_that_is_read() {
    let [one, two] = pair(&Network::new(0), SMALL);
    let inputs: Vec<_> = (0..20).map(|edge| two.input(Pool::Query, id(edge), &[ONE])).collect();
    let producers = tokio::spawn(join_all(
        (0..20).map(|edge| produce(one.output(Pool::Query, id(edge), TWO), 50)),
    ));
    sleep(MINUTE).await;
    assert!((7000..=8000).contains(&two.stats().buffered_bytes));
    let epoch = produce(one.output(Pool::Epoch, id(0), TWO), 50);
    assert_eq!(tokio::join!(epoch, consume(two.input(Pool::Epoch, id(0), &[ONE]))).1, Ok(50));
    for input in inputs.into_iter().rev() {
        assert_eq!(consume(input).await, Ok(50));
    }
    assert!(producers.await.unwrap().iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_channel_cannot_be_opened_twice() {
    let [one, two] = pair(&Network::new(0), SMALL);
    let (output, input) =
        (one.output(Pool::Query, id(0), TWO), two.input(Pool::Query, id(0), &[ONE]));
    assert_eq!(
        produce(one.output(Pool::Query, id(0), TWO), 1).await.unwrap_err().code,
        Code::INTERNAL
    );
    assert_eq!(
        consume(two.input(Pool::Query, id(0), &[ONE])).await.unwrap_err().code,
        Code::INTERNAL
    );
    assert_eq!(tokio::join!(produce(output, 5), consume(input)), (Ok(Flow::Open), Ok(5)));
}
