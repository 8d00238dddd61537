//! Frames, and every message in them. What decodes must survive being sent on.
#![no_main]

use rankfs_net::frame;

rankfs_fuzz::target!(|input: &[u8]| {
    let framed = [&(input.len() as u32).to_le_bytes(), input].concat();
    for mut bytes in [input, &framed] {
        while let Ok(Some(message)) = frame::decode(&mut bytes) {
            let mut again = Vec::new();
            frame::encode(&message, &mut again).unwrap();
            assert_eq!(frame::decode(&mut &again[..]).unwrap(), Some(message));
        }
    }
});
