//! Commands that are too large for one entry of the log, such as a restore's catalog or an epoch's
//! new graphs.
//!
//! Such a command is cut into pieces, which one proposal appends side by side. It takes effect with
//! the last. A change of leader may keep only the first few, which then have no effect.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result, codec};

use crate::Command;

/// Well below the log's limit for an entry.
const PIECE_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    index: usize,
    count: usize,
    bytes: Bytes,
}

/// The first pieces of a command. A checkpoint may fall between two, so they are part of the state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pieces(Vec<Bytes>);

pub(crate) enum Joined {
    Partial(Pieces),
    Whole(Box<Command>),
}

impl Command {
    /// The entries that carry it, which must be proposed together.
    pub fn entries(&self) -> Vec<Bytes> {
        let whole = codec::encode(self);
        let count = whole.len().div_ceil(PIECE_BYTES);
        if count == 1 {
            return vec![whole];
        }
        let piece = |(index, bytes)| Piece { index, count, bytes: whole.slice_ref(bytes) };
        let pieces = whole.chunks(PIECE_BYTES).enumerate().map(piece);
        pieces.map(|piece| codec::encode(&Self::Piece(piece))).collect()
    }
}

impl Pieces {
    pub fn join(mut self, Piece { index, count, bytes }: Piece) -> Result<Joined> {
        if index == 0 {
            self.0.clear();
        }
        if index != self.0.len() {
            return Err(Code::RETRY.error("a command has lost its first pieces"));
        }
        self.0.push(bytes);
        Ok(match self.0.len() == count {
            true => Joined::Whole(codec::decode(&self.0.concat())?),
            false => Joined::Partial(self),
        })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::machine::StateMachine;
    use tidemark_base::{Position, Shelf, Timestamp};

    use super::*;
    use crate::{MetaMachine, NodeRecord, Topology};

    /// A command of three pieces, and the zone that it gives its node.
    fn joining(letter: &str) -> (Vec<Bytes>, String) {
        let zone = letter.repeat(2 * PIECE_BYTES + 1);
        (Command::Join(NodeRecord::new(letter, &zone)).entries(), zone)
    }

    #[test]
    fn a_command_in_pieces_takes_effect_whole_or_not_at_all() {
        let open = || MetaMachine::open(Shelf::in_memory(None)).unwrap();
        let apply = |machine: &MetaMachine, entries: &[Bytes]| {
            entries.iter().for_each(|entry| drop(machine.apply(Position(1), entry.clone())));
            machine.read(|it| Vec::from_iter(it.topology.nodes.values().map(|it| it.zone.clone())))
        };
        let (first, topology) = (open(), Topology::found(vec![NodeRecord::new("a:1", "")], 1, 1));
        apply(&first, &Command::Found { topology, at: Timestamp(0) }.entries());
        let ((lost, _), (kept, zone)) = (joining("b"), joining("c"));
        assert_eq!(kept.len(), 3);
        assert_eq!(apply(&first, &lost[..2]), [""]);
        assert_eq!(apply(&first, &kept[..2]), [""]);

        let second = open();
        second.restore(first.checkpoint().unwrap()).unwrap();
        for machine in [first, second] {
            let zones = apply(&machine, &kept[2..]);
            assert!(zones.len() == 2 && zones.contains(&zone));
        }
    }
}
