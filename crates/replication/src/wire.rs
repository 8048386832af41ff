//! What hosts say to each other, in our own encoding: no protobuf is parsed from the network.
//!
//! A frame is `version | header | envelopes | entry payloads`. The connection adds the checksum.
//! Payloads are never copied: they are gathered on the way out and sliced on the way in.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, GroupId, NodeId, Result, codec};
use tidemark_net::{Pace, Service};

use crate::Health;
use crate::log::Space;
use crate::membership::{Membership, ReplicaId};
use crate::store::Base;
use crate::strain::{Fitness, Losses, Stamps};

pub(crate) const FRAMES: Service = Service(100);
pub(crate) const OFFERS: Service = Service(101);
pub(crate) const CHUNKS: Service = Service(102);
/// Nobody takes these messages. They only have to arrive before the next frame can.
pub(crate) const BALLAST: Service = Service(109);

/// No position or term comes near this, so sums of them cannot overflow.
const MAX_NUMBER: u64 = 1 << 62;

/// Opens every frame, and makes it a pulse. The `links` module gives the fields their meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub boot: u64,
    pub to_boot: u64,
    pub challenge: u64,
    pub echo: u64,
    /// How long the sender has not heard from the receiver.
    pub unheard_ticks: u32,
    pub wants_pulses: bool,
    pub stamps: Stamps,
    pub condition: Condition,
}

/// How a node is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Condition {
    /// How long ago its disk last completed a write.
    pub unsynced_ticks: u32,
    /// How long its syncs take.
    pub sync_ms: u32,
    pub fitness: Fitness,
    pub space: Space,
    pub is_draining: bool,
    /// One of its replicas has lately been fetching or replaying entries that it missed.
    pub is_catching_up: bool,
    /// Its shortest round trip with a live peer, and whether that is far longer than theirs.
    pub round_trip_us: u32,
    pub is_limping: bool,
    /// How much it can write before its space is exhausted, if it has said.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub spare_bytes: Option<u64>,
    #[serde(default, with = "tidemark_base::release::Added::<6>")]
    pub losses: Losses,
    /// It is about to stop, and will come back on probation.
    #[serde(default, with = "tidemark_base::release::Added::<6>")]
    pub is_stopping: bool,
}

impl Condition {
    pub fn can_spare(&self, bytes: u64) -> bool {
        self.spare_bytes.is_none_or(|spare| bytes <= spare)
    }

    /// Whether the node leads only if no other will.
    pub fn shuns_leads(&self) -> bool {
        self.is_draining || self.fitness == Fitness::Sick
    }

    pub fn is_well(&self) -> bool {
        self.fitness == Fitness::Well && !self.is_limping
    }
}

/// A message from one replica to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub group: GroupId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    /// Names the sender's stretch of unbroken memory. It rises within one boot of its node.
    pub life: u64,
    pub on_probation: bool,
    pub health: Health,
    pub body: Body,
}

/// A position in a log, and the term of the entry there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub position: u64,
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// `floor` is how far every member's log reaches, as far as the leader knows. `pace` is that of
    /// the latest proposals.
    Append {
        previous: Mark,
        entries: Vec<WireEntry>,
        commit: u64,
        floor: u64,
        pace: Pace,
    },
    Accepted {
        position: u64,
        commit: u64,
    },
    Rejected {
        position: u64,
        hint: Mark,
        commit: u64,
    },
    /// Asks whether the sender still leads. `releases` ends the probation of the life it names.
    /// `began` is the position of the term's first entry.
    Heartbeat {
        round: u64,
        began: u64,
        commit: u64,
        floor: u64,
        releases: Option<u64>,
    },
    Confirmed {
        round: u64,
        commit: u64,
    },
    Campaign {
        is_trial: bool,
        last: Mark,
        commit: Mark,
    },
    Vote {
        is_trial: bool,
        is_granted: bool,
        /// The voter has no log at all.
        is_empty: bool,
        commit: Mark,
    },
    /// The leader hands over: campaign now.
    TakeOver,
    /// The sender knows of no leader. It goes to a node, whatever the id of the replica there.
    Hail,
    /// The receiver has left the group for good.
    Removed,
    /// The sender takes no part, because a leader's log lacks what is committed in its own.
    Disputed,
    /// The receiver is to be a witness, whose log begins here.
    Witness(Box<Base>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WireEntry {
    pub term: u64,
    pub is_membership: bool,
    payload_bytes: usize,
    #[serde(skip)]
    pub payload: Bytes,
}

impl WireEntry {
    pub fn new(entry: Entry) -> Self {
        let (is_membership, payload_bytes) = (is_membership(&entry), entry.data.len());
        Self { term: entry.term, is_membership, payload_bytes, payload: entry.data }
    }

    pub fn into_entry(self, position: u64) -> Entry {
        new_entry(Mark { position, term: self.term }, self.is_membership, self.payload)
    }
}

/// The library only looks at a membership entry's type. Its payload is ours.
pub(crate) fn new_entry(at: Mark, is_membership: bool, data: Bytes) -> Entry {
    let entry_type =
        if is_membership { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    Entry { entry_type, term: at.term, index: at.position, data, ..Entry::default() }
}

pub(crate) fn is_membership(entry: &Entry) -> bool {
    entry.entry_type != EntryType::EntryNormal
}

impl Envelope {
    pub fn entries(&self) -> &[WireEntry] {
        match &self.body {
            Body::Append { entries, .. } => entries,
            _ => &[],
        }
    }

    pub fn payload_bytes(&self) -> usize {
        self.entries().iter().map(|entry| entry.payload_bytes).sum()
    }

    /// Whether the library can take this without tripping one of its assertions.
    fn is_well_formed(&self, sender: NodeId) -> bool {
        let is_body_valid = match &self.body {
            Body::Hail | Body::Removed | Body::Disputed => true,
            _ if self.term == 0 => false,
            Body::Append { previous, entries, .. } => {
                let terms = entries.iter().map(|entry| entry.term);
                previous.position < MAX_NUMBER
                    && (previous.position == 0) == (previous.term == 0)
                    && [previous.term].into_iter().chain(terms).chain([self.term]).is_sorted()
                    && entries.iter().all(|entry| {
                        entry.term > 0
                            && (!entry.is_membership || Membership::decode(&entry.payload).is_ok())
                    })
            }
            Body::Witness(base) => {
                (1..MAX_NUMBER).contains(&base.mark.position)
                    && (1..=self.term).contains(&base.mark.term)
                    && base.membership.check().is_ok()
            }
            _ => true,
        };
        is_body_valid && self.from.node == sender && sender != NodeId(0) && self.term < MAX_NUMBER
    }
}

pub(crate) fn encode(header: &Header, envelopes: &[Envelope]) -> Vec<Bytes> {
    let head = Bytes::from(codec::message(&(header, envelopes)));
    let payloads = envelopes.iter().flat_map(Envelope::entries).map(|entry| entry.payload.clone());
    [head].into_iter().chain(payloads.filter(|payload| !payload.is_empty())).collect()
}

pub(crate) fn decode(sender: NodeId, frame: &Bytes) -> Result<(Header, Vec<Envelope>)> {
    let malformed = || Code::PROTOCOL_VIOLATION.error("a replication frame is malformed");
    let ((header, mut envelopes), rest) =
        codec::Payload::from_peer(frame)?.split::<(Header, Vec<Envelope>)>()?;
    let mut payloads = frame.slice(frame.len() - rest.len()..);
    for envelope in &mut envelopes {
        if let Body::Append { entries, .. } = &mut envelope.body {
            for entry in entries {
                if entry.payload_bytes > payloads.len() {
                    return Err(malformed());
                }
                entry.payload = payloads.split_to(entry.payload_bytes);
            }
        }
    }
    let is_valid = payloads.is_empty() && envelopes.iter().all(|it| it.is_well_formed(sender));
    if is_valid { Ok((header, envelopes)) } else { Err(malformed()) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn append() -> Envelope {
        let id = |node| ReplicaId { node: NodeId(node), generation: 1 };
        let at = Mark { position: 5, term: 2 };
        let membership = codec::to_vec(&Membership::founding(&[NodeId(1)], 1));
        let entries = [(false, b"tide".to_vec()), (false, vec![]), (true, membership)]
            .map(|(is_membership, data)| WireEntry::new(new_entry(at, is_membership, data.into())));
        let body = Body::Append {
            previous: at,
            entries: entries.into(),
            commit: 4,
            floor: 3,
            pace: Pace::Prompt,
        };
        let group = GroupId::Meta;
        let (on_probation, health) = (false, Health::Sound);
        Envelope { group, from: id(1), to: id(2), term: 2, life: 7, on_probation, health, body }
    }

    #[test]
    fn a_frame_round_trips_and_no_part_of_it_does() {
        let sent = vec![append(), Envelope { body: Body::Hail, ..append() }, append()];
        let frame = Bytes::from(encode(&Header::default(), &sent).concat());
        assert_eq!(decode(NodeId(1), &frame).unwrap(), (Header::default(), sent));
        assert!(decode(NodeId(3), &frame).is_err(), "a node speaks only for its own replicas");
        assert!((0..frame.len()).all(|cut| decode(NodeId(1), &frame.slice(..cut)).is_err()));
    }

    proptest! {
        #[test]
        fn a_damaged_frame_is_refused_or_well_formed(
            edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..6)
        ) {
            let mut frame = encode(&Header::default(), &[append(), append()]).concat();
            for (at, byte) in edits {
                *at.get_mut(&mut frame) = byte;
            }
            let frame = Bytes::from(frame);
            if let Ok((_, envelopes)) = decode(NodeId(1), &frame) {
                prop_assert!(envelopes.iter().map(Envelope::payload_bytes).sum::<usize>() < frame.len());
            }
        }
    }
}
