//! Finds out from the last contents where each append went.

use crate::history::{Call, Event, History, writer_of};

/// Returns the events with their appends placed, or what is wrong with the log.
///
/// If the file has been truncated, its records are gone, and the appends stay as they are.
pub fn place(history: &History) -> Result<Vec<Event>, String> {
    let mut events = history.events.clone();
    let is_unplaced = |event: &Event| matches!(event.call, Call::Append { at: None, .. });
    let mut unplaced: Vec<usize> = (0..events.len()).filter(|&index| is_unplaced(&events[index])).collect();
    if unplaced.is_empty() || events.iter().any(|event| matches!(event.call, Call::Truncate { .. })) {
        return Ok(events);
    }
    let log = history.last_contents[0].bytes();
    let (mut end, mut latest_begin) = (history.first_size as usize, 0);
    while let Some(&first) = log.get(end) {
        let next = unplaced.iter().position(|&index| Some(events[index].worker) == writer_of(first));
        let event = &mut events
            [unplaced.remove(next.ok_or(format!("no append begins with the {first} at byte {end}"))?)];
        let Call::Append { length, value, .. } = event.call else {
            unreachable!("only appends are unplaced")
        };
        // Stores may have changed the odd offsets.
        if let Some(at) = (end..end + length as usize).step_by(2).find(|&at| log.get(at) != Some(&value)) {
            return Err(format!("byte {at} is {:?}, in the record from byte {end} of {event}", log.get(at)));
        }
        if event.end < latest_begin {
            return Err(format!("at byte {end}, behind one that began after it had returned, is {event}"));
        }
        event.call = Call::Append { at: Some(end as u64), length, value };
        latest_begin = latest_begin.max(event.begin);
        end += length as usize;
    }
    match unplaced.first() {
        Some(&index) => Err(format!("the log ends at byte {end}, without {}", events[index])),
        None => Ok(events),
    }
}
