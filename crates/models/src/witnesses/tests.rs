//! Each scene holds, and each rule is needed in one of them.

use super::{
    Flaw, Scene, Witnesses,
    journal::{
        Change::{Create, Link, Unlink},
        Cover,
    },
    promises::{NOT_MISSED, NOT_STUCK, NOT_UNDONE, SAME_RESULT, STAYS_ABORTED},
};
use crate::{breaks, holds};

const PLAIN: Scene = Scene {
    changes: [&[Create(0)], &[]],
    names: [0, 0],
    cover: Cover::Witnesses(0b1),
    cover_changes: 0,
    streams: 1,
    restarts: 0,
    evictions: 0,
    intent_changes: 0,
    decides: false,
};
const CHANGING_WITNESSES: Scene =
    Scene { cover: Cover::Witnesses(0b11), cover_changes: 2, streams: 3, restarts: 1, ..PLAIN };
const CHANGING_INTENTS: Scene = Scene { cover_changes: 1, streams: 2, intent_changes: 2, ..PLAIN };
const TRANSACTION: Scene = Scene { cover: Cover::Witnesses(0b11), streams: 2, decides: true, ..PLAIN };
const RACE: Scene = Scene { changes: [&[Create(0)], &[Create(0)]], cover_changes: 1, evictions: 1, ..PLAIN };
const READ_AND_WRITE: Scene = Scene { changes: [&[Link], &[Unlink(0)]], names: [1, 0], ..PLAIN };
const TWO_REPLAYS: Scene = Scene { cover: Cover::Clients, cover_changes: 1, ..READ_AND_WRITE };
const CHAIN: Scene = Scene { changes: [&[Create(0), Unlink(0)], &[Create(0)]], ..PLAIN };

fn needs(scene: Scene, promise: &'static str, flaws: &[Flaw]) {
    flaws.iter().for_each(|&flaw| breaks(Witnesses { scene, flaw: Some(flaw) }, promise));
}

#[test]
fn the_protocol_holds() {
    for scene in [CHANGING_WITNESSES, CHANGING_INTENTS, TRANSACTION, RACE, READ_AND_WRITE, TWO_REPLAYS, CHAIN]
    {
        holds(Witnesses { scene, flaw: None });
    }
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn the_protocol_holds_in_larger_scenes() {
    for scene in [
        Scene { cover_changes: 3, streams: 4, ..CHANGING_WITNESSES },
        Scene { changes: [&[Create(0), Unlink(0)], &[]], restarts: 0, ..CHANGING_WITNESSES },
        Scene { cover_changes: 1, intent_changes: 3, ..READ_AND_WRITE },
        Scene { cover_changes: 1, streams: 2, ..CHAIN },
    ] {
        holds(Witnesses { scene, flaw: None });
    }
}

#[test]
fn an_early_change_needs_a_durable_intent_that_locks_all_that_it_touched() {
    let flaws = [
        Flaw::NeedsNoIntent,
        Flaw::UsesAnUndurableIntent,
        Flaw::UsesAnIntentThatIsBeingDropped,
        Flaw::NoLocks,
        Flaw::DropsAnOwedIntent,
    ];
    needs(CHANGING_INTENTS, NOT_MISSED, &flaws);
    needs(READ_AND_WRITE, SAME_RESULT, &[Flaw::IntentsCoverOnlyWrites]);
}

#[test]
fn each_session_must_be_able_to_replay_by_itself() {
    needs(RACE, SAME_RESULT, &[Flaw::RestsOnAnothersChange, Flaw::RestsOnAnEviction]);
    needs(READ_AND_WRITE, SAME_RESULT, &[Flaw::OverwritesWhatAnotherRead]);
    needs(TWO_REPLAYS, SAME_RESULT, &[Flaw::OverwritesWhatAReplayRead]);
    needs(CHAIN, SAME_RESULT, &[Flaw::RestsOnItsOwnSafeChange, Flaw::RepliesOutOfOrder]);
    needs(RACE, NOT_STUCK, &[Flaw::ReplaysWaitForLocks]);
}

#[test]
fn every_witness_that_a_successor_might_ask_must_have_the_record() {
    let flaws = [
        Flaw::OneWitnessOfTwoIsEnough,
        Flaw::IgnoresTheDurableCover,
        Flaw::IgnoresCoversInFlight,
        Flaw::IgnoresTheCoversBetween,
        Flaw::SeesItsOwnChangeBeforeTheReply,
    ];
    needs(CHANGING_WITNESSES, NOT_MISSED, &flaws);
    needs(RACE, NOT_UNDONE, &[Flaw::ShowsOthersWhatIsWitnessed]);
}

#[test]
fn a_tail_must_be_whole_and_final() {
    let flaws = [
        Flaw::AnswersAfterARestart,
        Flaw::GoesOnOnceAsked,
        Flaw::TrustsAnEarlierCover,
        Flaw::WritesTheVerdictFirst,
        Flaw::AdoptsWhenThereWasNoWitness,
        Flaw::AdoptionForgivesOlderDebts,
    ];
    needs(CHANGING_WITNESSES, NOT_MISSED, &flaws);
    needs(PLAIN, NOT_MISSED, &[Flaw::ForgetsOnceAsked]);
    needs(TRANSACTION, STAYS_ABORTED, &[Flaw::AnswersBeforeTheVerdictIsDurable]);
}
