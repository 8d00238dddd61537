//! The checker on histories written by hand: it accepts what is merely concurrent, and nothing else.

use rankfs_client::{
    Lost,
    machine::{Call, Notice, Read, SessionId, Value},
};
use rankfs_proto::{
    Attr, Caller, Core, Counts, Errno, Handle, Ino, Instant, Kind, Name,
    ops::{Change, Outcome},
};
use rankfs_sim::{
    check::{history::History, linearize},
    cluster::change,
    seeds::catch,
};

use crate::scene::{chmod, create, link, rename};

const ROOT: Handle = Handle::ROOT;

#[derive(Default)]
struct Story(History);

fn file(number: u64, links: u32) -> Attr {
    let core = Core::new(Kind::File, 0o666);
    Attr { handle: Handle { ino: Ino(number), rank: 0 }, core, counts: Counts { links, ..Counts::default() } }
}

impl Story {
    fn begin(&mut self, client: usize, what: Change) -> u64 {
        self.0.begin(Instant(0), client, change(what)) as u64
    }

    fn reply(&mut self, ticket: u64, outcome: Outcome, early: bool) {
        let result = Ok(Value::Changed { outcome, early, session: SessionId { rank: 0, serial: 0 } });
        self.0.notice(Instant(0), 0, Notice::Done { ticket, result });
    }

    fn create(&mut self, name: &str, early: bool) -> u64 {
        let ticket = self.begin(0, create(ROOT, name));
        self.reply(ticket, Outcome::Node(file(2, 1)), early);
        ticket
    }

    fn sees(&mut self, client: usize, name: &str, found: Option<Attr>) {
        let read = Read::Lookup { dir: ROOT, name: Name::new(name) };
        let ticket = self.0.begin(Instant(0), client, Call::Read { caller: Caller::root(), read }) as u64;
        let result = found.map(Value::Attr).ok_or(Errno::NotFound.into());
        self.0.notice(Instant(0), client, Notice::Done { ticket, result });
    }

    fn sees_entries(&mut self, client: usize, entries: u64) {
        let call = Call::Read { caller: Caller::root(), read: Read::GetAttr { node: ROOT } };
        let ticket = self.0.begin(Instant(0), client, call) as u64;
        let counts = Counts { links: 2, entries, ..Counts::default() };
        let result = Ok(Value::Attr(Attr { handle: ROOT, core: Core::new(Kind::Directory, 0o1777), counts }));
        self.0.notice(Instant(0), client, Notice::Done { ticket, result });
    }
}

fn accepts(tell: impl FnOnce(&mut Story)) -> bool {
    let verdict = catch(|| {
        let mut story = Story::default();
        tell(&mut story);
        linearize(&story.0);
    });
    verdict.inspect_err(|failure| assert!(failure.contains("broken promise"), "{failure}")).is_ok()
}

#[test]
fn what_survives_of_a_job_must_be_a_prefix_of_its_steps() {
    let is_accepted = |second_job, are_kept: [bool; 2]| {
        let verdict = catch(|| {
            let mut story = Story::default();
            let steps = [1, second_job].map(|job| {
                let caller = Caller { process_group: Some(job), ..Caller::root() };
                let call = Call::Change { caller, change: chmod(ROOT, 0o700), session: None };
                let ticket = story.0.begin(Instant(0), 0, call) as u64;
                story.reply(ticket, Outcome::Done, true);
                ticket
            });
            for (ticket, is_kept) in steps.into_iter().zip(are_kept) {
                let result = if is_kept { Ok(Outcome::Done) } else { Err(Lost::Discarded) };
                story.0.notice(Instant(0), 0, Notice::Settled { ticket, result });
            }
        });
        verdict.inspect_err(|failure| assert!(failure.contains("outlived"), "{failure}")).is_ok()
    };
    for second_job in [1, 2] {
        assert!(is_accepted(second_job, [true, false]) && is_accepted(second_job, [false, false]));
        assert!(!is_accepted(second_job, [false, true]));
    }
}

#[test]
fn a_rename_in_flight_happens_at_one_instant() {
    let during_rename = |reads: [(&str, bool); 2]| {
        accepts(|story| {
            story.create("a", false);
            let ticket = story.begin(0, rename((ROOT, "a"), (ROOT, "b")));
            reads.into_iter().for_each(|(name, found)| story.sees(1, name, found.then(|| file(2, 1))));
            story.reply(ticket, Outcome::Done, false);
        })
    };
    assert!(during_rename([("a", true), ("b", true)]) && during_rename([("b", false), ("a", false)]));
    assert!(!during_rename([("b", true), ("a", true)]), "both names");
    assert!(!during_rename([("a", false), ("b", false)]), "neither name");
}

#[test]
fn a_read_after_an_early_reply_must_see_it() {
    let reads = |found| {
        accepts(|story| {
            story.create("a", true);
            story.sees(1, "a", found);
        })
    };
    assert!(reads(Some(file(2, 1))) && !reads(None));
}

#[test]
fn only_its_author_may_have_seen_a_lost_change() {
    let seen_by = |client| {
        accepts(|story| {
            let ticket = story.create("a", true);
            story.sees(client, "a", Some(file(2, 1)));
            story.0.notice(Instant(0), 0, Notice::Settled { ticket, result: Err(Lost::Discarded) });
        })
    };
    assert!(seen_by(0) && !seen_by(1));
}

#[test]
fn a_lost_change_excuses_no_read_that_it_has_no_bearing_on() {
    assert!(!accepts(|story| {
        story.create("a", false);
        let ticket = story.begin(0, chmod(file(2, 1).handle, 0o600));
        story.reply(ticket, Outcome::Node(file(2, 1)), true);
        story.sees(0, "a", None);
        story.0.notice(Instant(0), 0, Notice::Settled { ticket, result: Err(Lost::Discarded) });
    }));
}

#[test]
fn a_link_count_never_shows_what_did_not_happen() {
    assert!(!accepts(|story| {
        story.create("a", false);
        story.0.set_prepared(0, 1);
        story.sees(1, "a", Some(file(2, 2)));
    }));
}

#[test]
fn a_link_count_may_lag_only_until_the_reply_and_while_its_rank_has_a_transaction_prepared() {
    let lags = |prepared, answered| {
        accepts(|story| {
            story.create("a", false);
            story.0.set_prepared(0, prepared);
            let ticket = story.begin(0, link(file(2, 1).handle, ROOT, "b"));
            let reply = |story: &mut Story| story.reply(ticket, Outcome::Node(file(2, 2)), false);
            if answered {
                reply(story);
            }
            story.sees_entries(1, 2);
            story.sees(1, "a", Some(file(2, 1)));
            if !answered {
                reply(story);
            }
        })
    };
    assert!(lags(1, false) && !lags(1, true) && !lags(0, false));
}

#[test]
fn a_link_count_never_goes_back() {
    assert!(!accepts(|story| {
        story.create("a", false);
        story.0.set_prepared(0, 1);
        let ticket = story.begin(0, link(file(2, 1).handle, ROOT, "b"));
        story.sees(1, "a", Some(file(2, 2)));
        story.sees(1, "a", Some(file(2, 1)));
        story.reply(ticket, Outcome::Node(file(2, 2)), false);
    }));
}

#[test]
fn a_link_count_never_lags_behind_a_name_that_has_been_seen() {
    let counts_after_the_name = |links| {
        accepts(|story| {
            story.create("a", false);
            story.0.set_prepared(0, 1);
            let ticket = story.begin(0, link(file(2, 1).handle, ROOT, "b"));
            story.sees(1, "b", Some(file(2, 2)));
            story.sees(2, "a", Some(file(2, links)));
            story.reply(ticket, Outcome::Node(file(2, 2)), false);
        })
    };
    assert!(counts_after_the_name(2) && !counts_after_the_name(1));
}

#[test]
fn an_inode_number_is_used_once() {
    assert!(!accepts(|story| _ = ["a", "b"].map(|name| story.create(name, false))));
}
