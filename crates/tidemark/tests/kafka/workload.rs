//! The Halvard workload through a topic. `tidemark bench` does the checking.

use crate::broker::{BROKER, variable};
use crate::harness::tidemark;

#[test]
#[ignore = "needs Kafka"]
fn every_view_is_right_in_each_format() {
    let _broker = BROKER.blocking_read();
    for format in ["json", "avro"] {
        let mut bench = tidemark();
        bench.args([
            "bench",
            "--rate",
            "2000",
            "--producers",
            "8",
            "--seconds",
            "4",
            "--nodes",
            "1",
        ]);
        bench.args(["--writer", "kafka", "--kafka", &variable(""), "--kafka-format", format]);
        let output = bench.output().unwrap();
        let said = [output.stdout, output.stderr].concat();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
    }
}
