//! Messages between ranks. What decodes must survive being sent on.
#![no_main]

use rankfs_proto::Message;
use rankfs_rank::PeerMessage;

rankfs_fuzz::target!(|input: &[u8]| {
    let Some(message) = PeerMessage::decode(input) else { return };
    let Message::Peer(bytes) = message.into() else { unreachable!() };
    assert_eq!(PeerMessage::decode(&bytes).map(Message::from), Some(Message::Peer(bytes)));
});
