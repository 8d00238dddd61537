//! With a safeguard taken out, the simulator must notice: by a script, and by chance.

#![cfg(debug_assertions)]

use rankfs_proto::probe::Breach;
use rankfs_sim::{
    random::Jobs,
    seeds::{catch, run_one},
    world::Trace,
};

use crate::{
    absent_clients, bounds, cache_leases, censuses, cross_rank, crowds, evictions, exactly_once, fencing,
    file_locks, garbage, kept_locks, loans, looks, order, page_leases, programs, readers, shared_directories,
    snapshots, stops, store_limits, unreachable, witnesses,
};

const MOST_SEEDS: u64 = 2000;

fn is_noticed(breach: Breach, script: fn()) {
    is_noticed_among(Jobs::Mixed, breach, script);
}

fn is_noticed_among(jobs: Jobs, breach: Breach, script: fn()) {
    is_noticed_by_script(breach, script);
    is_noticed_by_chance(breach, jobs, "broken promise");
}

fn is_noticed_by_script(breach: Breach, script: fn()) {
    Breach::plant(Some(breach));
    let failure = catch(script).expect_err("the script passed");
    assert!(failure.contains("broken promise"), "{failure}");
}

fn is_noticed_by_chance(breach: Breach, jobs: Jobs, verdict: &str) {
    Breach::plant(Some(breach));
    let breaks = |seed| run_one(seed, jobs, Trace::OFF).is_err_and(|failure| failure.contains(verdict));
    let seed = (0..MOST_SEEDS).find(|&seed| breaks(seed)).expect("every seed passed");
    Breach::plant(None);
    assert!(!breaks(seed), "seed {seed} fails anyway");
    println!("{breach:?} is first noticed by seed {seed}");
}

#[test]
fn no_fence() {
    is_noticed(Breach::NoFence, fencing::write_through_a_deposed_holder);
}

#[test]
fn only_the_first_relayed_part() {
    is_noticed_by_script(Breach::OnlyTheFirstRelayedPart, unreachable::replay_round_a_broken_path);
}

#[test]
fn forgotten_unreported_usage() {
    is_noticed_by_script(
        Breach::ForgottenUnreportedUsage,
        crate::quotas::successors_know_what_dead_holders_added_while_rank_0_was_down,
    );
}

#[test]
fn unshared_room() {
    is_noticed_by_script(
        Breach::UnsharedRoom,
        crate::quotas::ranks_share_the_room_that_is_left_while_rank_0_is_down,
    );
}

#[test]
fn no_census_after_release() {
    is_noticed_by_script(
        Breach::NoCensusAfterRelease,
        censuses::a_client_that_goes_to_the_heir_while_the_drain_waits_keeps_its_deleted_file,
    );
}

#[test]
fn no_stand_in() {
    is_noticed_by_script(Breach::NoStandIn, evictions::change_a_new_rank_after_an_eviction);
}

#[test]
fn one_rank_sync() {
    for jobs in [Jobs::Mixed, Jobs::Contents] {
        is_noticed_by_chance(Breach::OneRankSync, jobs, "a sync returned before a change was safe");
    }
}

#[test]
fn unordered_steps() {
    is_noticed_by_chance(Breach::UnorderedSteps, Jobs::Contents, "while its earlier step could be lost");
}

#[test]
fn unread_deposits() {
    is_noticed_by_script(Breach::UnreadDeposits, order::die_after_passing_a_dead_rank);
    is_noticed_by_chance(Breach::UnreadDeposits, Jobs::Order, "broken promise");
}

#[test]
fn unheeded_replayed_grant() {
    is_noticed_among(
        Jobs::Appeals,
        Breach::UnheededReplayedGrant,
        order::cache_a_directory_that_a_deposit_makes,
    );
}

#[test]
fn no_deadline() {
    let script = crate::callers::a_change_that_is_held_up_on_its_way_is_not_made_after_its_job_has_gone;
    is_noticed_by_script(Breach::NoDeadline, script);
}

#[test]
fn unguarded_question() {
    let script = crate::callers::a_confirmation_does_not_count_once_a_later_change_has_gone_first;
    is_noticed_by_script(Breach::UnguardedQuestion, script);
}

#[test]
fn unbarred_readers() {
    let script =
        crate::callers::a_client_that_is_killed_with_its_job_changes_nothing_that_has_been_seen_since;
    is_noticed_by_script(Breach::UnbarredReaders, script);
}

#[test]
fn uncounted_look() {
    is_noticed_by_script(Breach::UncountedLook, looks::a_query_counts);
    is_noticed_by_script(Breach::UncountedLook, looks::a_look_at_the_rank_that_had_the_rows_before_counts);
}

#[test]
fn uncounted_cache() {
    is_noticed_by_script(
        Breach::UncountedCache,
        looks::a_capability_counts_until_its_revoke_is_answered_or_lapses,
    );
    is_noticed_by_script(Breach::UncountedCache, looks::a_capability_counts_until_its_release);
    is_noticed_by_script(Breach::UncountedCache, looks::a_lease_on_pages_counts_until_its_end);
}

#[test]
fn uncounted_reader() {
    is_noticed_by_script(Breach::UncountedReader, looks::the_board_counts);
    is_noticed_by_script(Breach::UncountedReader, looks::a_release_that_a_reader_takes_counts);
}

#[test]
fn uncounted_look_at_all() {
    for script in
        [looks::a_cache_counts_until_its_session_ends, looks::a_scan_counts, looks::a_snapshot_counts]
    {
        is_noticed_by_script(Breach::UncountedLookAtAll, script);
    }
}

#[test]
fn uncollected_steps() {
    is_noticed_by_script(Breach::UncollectedSteps, crate::carrying::die_after_a_carried_step);
    is_noticed_by_chance(Breach::UncollectedSteps, Jobs::Order, "outlived the one before it");
}

#[test]
fn forgotten_shares() {
    is_noticed_by_script(Breach::ForgottenShares, crate::early_votes::lose_the_shares);
}

#[test]
fn unguarded_shares() {
    is_noticed_by_script(Breach::UnguardedShares, crate::early_votes::lose_the_shares_and_the_coordinator);
}

#[test]
fn late_carrying() {
    is_noticed_by_script(Breach::LateCarrying, crate::carrying::carry_after_the_eviction);
}

#[test]
fn unclosed_deposits() {
    is_noticed_by_script(Breach::UnclosedDeposits, order::deposit_after_the_eviction);
}

#[test]
fn forgotten_writes() {
    is_noticed_by_chance(Breach::ForgottenWrites, Jobs::Contents, "broken promise");
}

#[test]
fn goes_on_after_a_loss() {
    is_noticed_by_script(Breach::GoesOnAfterLoss, stops::go_on_after_a_lost_change);
    is_noticed_by_script(Breach::GoesOnAfterLoss, stops::go_on_after_a_lost_lock);
    for jobs in [Jobs::Mixed, Jobs::Contents] {
        is_noticed_by_chance(Breach::GoesOnAfterLoss, jobs, "a call succeeded after its client had lost");
    }
}

#[test]
fn unjournaled_grants() {
    is_noticed_by_script(
        Breach::UnjournaledGrants,
        readers::outlast_the_roaming_that_a_readers_grant_rested_on,
    );
}

#[test]
fn unconfirmed_read() {
    is_noticed_among(Jobs::Readers, Breach::UnconfirmedRead, readers::race_a_grant_with_its_revoke);
}

#[test]
fn reader_without_lease() {
    is_noticed_by_script(Breach::ReaderWithoutLease, readers::ask_a_deposed_holders_reader);
}

#[test]
fn no_lease() {
    is_noticed_among(Jobs::Zombies, Breach::NoLease, fencing::read_from_a_deposed_holder);
    is_noticed_by_chance(Breach::NoLease, Jobs::Mixed, "broken promise");
}

#[test]
fn unheeded_fences() {
    is_noticed_by_script(Breach::UnheededFences, fencing::read_a_cache_whose_lease_rests_on_the_fences);
}

#[test]
fn unsealed_fence() {
    let script = fencing::read_from_a_deposed_holder_whose_journal_hangs;
    is_noticed_among(Jobs::Zombies, Breach::UnsealedFence, script);
}

#[test]
fn no_results() {
    is_noticed(Breach::NoResults, exactly_once::retry_after_two_takeovers);
}

#[test]
fn eager_safe() {
    is_noticed(Breach::EagerSafe, exactly_once::crash_with_the_journal_stalled);
}

#[test]
fn no_replay() {
    is_noticed(Breach::NoReplay, absent_clients::return_at_40_seconds);
}

#[test]
fn nothing_seen() {
    is_noticed(Breach::NothingSeen, crowds::an_outline_spares_an_open_file_and_no_other);
}

#[test]
fn rest_is_silence() {
    is_noticed_by_script(
        Breach::RestIsSilence,
        crowds::a_rest_takes_nothing_from_the_outage_that_a_client_outlives,
    );
}

#[test]
fn expiry_without_proof() {
    use crate::expiry::*;
    is_noticed_by_script(Breach::ExpiryWithoutWitnesses, a_file_stays_whose_user_can_no_longer_say_so);
    is_noticed_by_script(
        Breach::UndurableReadNote,
        a_read_whose_note_was_answered_outlives_the_holder_and_the_reader,
    );
    is_noticed_by_script(Breach::UnwithdrawnExpiry, an_interrupted_batch_has_removed_just_what_it_reports);
}

#[test]
fn census_after_closing() {
    is_noticed_by_script(Breach::CensusAfterClosing, crate::censuses::a_rank_that_has_closed_drops_no_stub);
}

#[test]
fn lapsed_quotas() {
    is_noticed_by_script(
        Breach::ForgottenQuotas,
        crate::quotas::a_limit_binds_a_successor_while_rank_0_is_down,
    );
    is_noticed_by_script(
        Breach::HastyRecount,
        crate::quotas::a_limit_binds_after_a_recount_that_was_cut_short,
    );
}

#[test]
fn careless_expiry() {
    for breach in [
        Breach::ExpiryOfChangedFiles,
        Breach::ExpiryOfMovedFiles,
        Breach::ExpiryBehindCaches,
        Breach::StaleCensus,
    ] {
        is_noticed_by_script(breach, crate::expiry::nothing_goes_that_a_job_has_touched_since_the_scan);
    }
}

#[test]
fn stale_census() {
    is_noticed_by_script(
        Breach::StaleCensus,
        censuses::a_file_that_is_opened_after_its_client_has_answered_the_census_stays,
    );
}

#[test]
fn no_revoke() {
    is_noticed(Breach::NoRevoke, absent_clients::write_past_a_cut_off_cache);
}

#[test]
fn unfenced_truncation() {
    is_noticed_by_script(Breach::UnfencedTruncation, page_leases::truncation_beside_a_kept_size);
}

#[test]
fn kept_lock_refuses() {
    is_noticed_by_script(Breach::KeptLockRefuses, kept_locks::races);
}

#[test]
fn kept_without_lease() {
    is_noticed_by_script(Breach::KeptWithoutLease, kept_locks::loop_while_cut_off);
}

#[test]
fn a_purge_by_an_unnamed_files_first_census_is_noticed() {
    is_noticed_by_script(Breach::UnnamedIsAnOrphan, crate::unnamed_files::opened_after_its_first_census);
}

#[test]
fn no_recall() {
    is_noticed_by_script(Breach::NoRecall, page_leases::races);
}

#[test]
fn endless_loans() {
    is_noticed_by_script(Breach::EndlessLoans, loans::change_what_is_lent);
}

#[test]
fn endless_receipts() {
    is_noticed_by_script(Breach::EndlessReceipts, loans::change_what_is_lent);
}

#[test]
fn unvoided_receipts() {
    is_noticed(Breach::UnvoidedReceipts, loans::change_what_is_lent);
}

#[test]
fn unrecalled_loans() {
    is_noticed(Breach::UnrecalledLoans, loans::change_what_is_lent);
}

#[test]
fn storer_is_passed() {
    is_noticed_by_script(Breach::StorerIsPassed, page_leases::changes_beside_a_silent_storer);
}

#[test]
fn range_stays_dropped() {
    is_noticed_by_script(Breach::RangeStaysDropped, crate::page_ranges::calm_races);
}

#[test]
fn ahead_of_a_test() {
    is_noticed_by_script(Breach::AheadOfATest, crate::kept_locks::stride_beside_a_test);
}

#[test]
fn untold_passing() {
    is_noticed_by_script(Breach::UntoldPassing, crate::page_ranges::calm_races);
}

#[test]
fn undoubted_pages() {
    is_noticed_by_script(Breach::UndoubtedPages, page_leases::only_a_recall_is_lost);
}

#[test]
fn endless_cache_lease() {
    is_noticed_among(Jobs::Leases, Breach::EndlessCacheLease, cache_leases::return_to_the_same_holder);
}

#[test]
fn unrecorded_lapse() {
    is_noticed_among(Jobs::Leases, Breach::UnrecordedLapse, cache_leases::return_to_a_successor);
}

#[test]
fn no_inherited_leases() {
    is_noticed_among(Jobs::Leases, Breach::NoInheritedLeases, cache_leases::die_with_the_holder);
}

#[test]
fn no_resolve() {
    is_noticed(Breach::NoResolve, cross_rank::interrupt_a_rename);
}

#[test]
fn stall_with_peer() {
    is_noticed(Breach::StallWithPeer, cross_rank::work_without_rank_0);
}

#[test]
fn no_intent_locks() {
    is_noticed(Breach::NoIntentLocks, exactly_once::race_a_late_replay);
}

#[test]
fn no_read_conflicts() {
    is_noticed_among(
        Jobs::Intents,
        Breach::NoReadConflicts,
        shared_directories::remove_a_name_behind_an_early_refusal,
    );
}

#[test]
fn undurable_intents() {
    is_noticed_among(
        Jobs::Intents,
        Breach::UndurableIntents,
        shared_directories::crash_before_an_intent_is_durable,
    );
}

#[test]
fn links_revoke_nothing() {
    is_noticed_by_script(Breach::LinksRevokeNothing, crate::linked_files::change_cached_counts);
}

#[test]
fn unheeded_roaming() {
    is_noticed_by_script(Breach::UnheededRoaming, cache_leases::lose_a_roamers_grant);
}

#[test]
fn shallow_intents() {
    is_noticed_among(
        Jobs::Intents,
        Breach::ShallowIntents,
        shared_directories::lose_a_change_deep_in_a_subtree,
    );
}

/// Chance takes too many seeds for this suite.
#[test]
fn rarer_breaches_of_the_rules_for_intents() {
    is_noticed_by_script(
        Breach::ReplaysReadNothing,
        shared_directories::remove_a_name_behind_a_replayed_refusal,
    );
    is_noticed_by_script(
        Breach::IntentsIgnorePreparedMoves,
        shared_directories::lose_a_change_below_a_prepared_move,
    );
}

#[test]
fn no_sweep() {
    Breach::plant(Some(Breach::NoSweep));
    let failure = catch(garbage::upload_long_after_an_eviction).expect_err("the script passed");
    assert!(failure.contains("broken promise"), "{failure}");
}

#[test]
fn unbounded_survey() {
    is_noticed(Breach::UnboundedSurvey, bounds::work_at_the_bottom_of_a_runaway_tree);
}

#[test]
fn unbounded_segment() {
    is_noticed_among(
        Jobs::StoreLimits,
        Breach::UnboundedSegment,
        store_limits::write_while_no_segment_can_be_made,
    );
}

#[test]
fn what_a_hostile_client_would_exploit() {
    for breach in [Breach::NoMemoryLimit, Breach::UncheckedTokens] {
        Breach::plant(Some(breach));
        let mut failures = (0..MOST_SEEDS).filter_map(|seed| run_one(seed, Jobs::Hostile, Trace::OFF).err());
        let failure = failures.next().expect("every seed passed");
        assert!(failure.contains("hostile client"), "{breach:?}: {failure}");
    }
}

#[test]
fn what_would_make_a_quota_wrong() {
    is_noticed_by_chance(Breach::UnchargedShare, Jobs::Quotas, "usage is wrong");
    is_noticed_by_chance(Breach::RenameKeepsTrees, Jobs::Quotas, "is charged to");
    is_noticed_by_script(Breach::HastyCount, crate::quotas::count_back_and_forth);
    is_noticed_by_script(Breach::QuotaRefusesReplay, crate::quotas::replay_into_a_full_tree);
}

#[test]
fn what_would_let_a_sealed_tree_change() {
    is_noticed_by_chance(Breach::NoVoiding, Jobs::Sealing, "broken promise");
    is_noticed_by_chance(Breach::WriteThroughSeal, Jobs::Sealing, "in the sealed");
    is_noticed_by_chance(Breach::HeldTreeGoes, Jobs::Sealing, "in a sealed tree");
}

/// A job with thousands of open outputs once lost writes this way.
#[test]
fn a_writer_that_finds_no_block_id_fails() {
    is_noticed_by_chance(Breach::ReservationsFail, Jobs::Contents, "no fault explains this error");
}

#[test]
fn a_full_store_drops_accepted_bytes() {
    is_noticed_by_chance(Breach::FullStoreDropsBytes, Jobs::Contents, "owed at");
}

#[test]
fn an_eviction_drops_uploaded_bytes() {
    is_noticed_by_chance(Breach::StrandedBlocksAreLost, Jobs::Contents, "no fault explains this error");
}

/// A child's `close` once took the only report of its parent's loss this way.
#[test]
fn a_loss_is_reported_only_once() {
    is_noticed_by_chance(Breach::ErrorOnce, Jobs::Contents, "an opening that lost writes has forgotten it");
}

#[test]
fn a_killed_jobs_write_lands_on_its_reruns() {
    is_noticed_by_chance(Breach::LateOnTop, Jobs::Contents, "and its job was killed");
}

#[test]
fn unwitnessed() {
    is_noticed_among(Jobs::Witnesses, Breach::Unwitnessed, witnesses::lose_a_holder_whose_witness_lags);
}

#[test]
fn one_witness_of_two() {
    is_noticed_among(Jobs::Witnesses, Breach::OneWitnessOfTwo, witnesses::lose_a_holder_whose_witness_lags);
}

#[test]
fn restarted_witness_answers() {
    is_noticed_among(
        Jobs::Witnesses,
        Breach::RestartedWitnessAnswers,
        witnesses::lose_a_holder_and_its_witness,
    );
}

#[test]
fn nothing_owed() {
    is_noticed_among(Jobs::Witnesses, Breach::NothingOwed, witnesses::lose_a_holder_and_its_witness);
}

#[test]
fn adoption_forgives() {
    is_noticed_among(
        Jobs::Witnesses,
        Breach::AdoptionForgives,
        witnesses::adopt_a_tail_after_one_was_abandoned,
    );
}

/// These need several faults in a narrow window, so chance takes too many seeds for this suite.
#[test]
fn rarer_breaches_of_the_witnesses_rules() {
    is_noticed_by_script(Breach::OvertakenEarlyReply, witnesses::lose_a_holder_whose_witness_lags);
    is_noticed_by_script(Breach::OldWitnessIgnored, witnesses::lose_a_holder_that_has_given_up_its_witness);
    is_noticed_by_script(Breach::NewWitnessIgnored, witnesses::lose_a_holder_that_has_just_found_a_witness);
    is_noticed_by_script(Breach::WitnessNotFenced, witnesses::write_through_a_holder_whose_tail_was_taken);
    is_noticed_by_script(
        Breach::WitnessForgetsOnceAsked,
        witnesses::lose_a_successor_with_the_tail_that_it_took,
    );
    is_noticed_by_script(Breach::HastyVerdict, witnesses::lose_a_decision_that_a_successor_had_adopted);
}

#[test]
fn unpaused_snapshot() {
    let script = snapshots::a_holder_that_dies_or_pauses_at_any_step_leaves_no_half_of_a_rename;
    is_noticed_among(Jobs::Snapshots, Breach::UnpausedSnapshot, script);
}

#[test]
fn snapshot_without_replays() {
    let script = snapshots::it_waits_for_an_early_reply_that_only_an_absent_client_knows_of;
    is_noticed_by_script(Breach::SnapshotWithoutReplays, script);
}

#[test]
fn uninformed_collector() {
    let script = snapshots::a_new_rank_that_cannot_hear_rank_0_deletes_no_block_of_it;
    is_noticed_by_script(Breach::UninformedCollector, script);
}

#[test]
fn a_programs_locks() {
    for (breach, script) in [
        (Breach::StartsUnderAnIdleLock, programs::an_idle_lock_lapses_with_no_wait_and_no_eviction as fn()),
        (Breach::CommitTakesNoLock, programs::half_a_program_starts_only_after_its_writers_eviction),
        (
            Breach::RunGoesOnAtAnyVersion,
            programs::a_silent_runner_is_evicted_before_its_program_changes_and_then_stops,
        ),
        (
            Breach::RunReadsAnyVersion,
            programs::a_silent_runner_is_evicted_before_its_program_changes_and_then_stops,
        ),
    ] {
        is_noticed_by_script(breach, script);
    }
    for breach in [Breach::StartsUnderAnIdleLock, Breach::CommitTakesNoLock] {
        is_noticed_by_script(breach, programs::random_starts_and_writes_keep_the_promises);
    }
}

#[test]
fn a_watch_rests_on_revokes_and_the_lease() {
    for breach in [Breach::EndlessCacheLease, Breach::NoRevoke] {
        is_noticed_by_script(breach, crate::watches::no_change_escapes_a_review);
    }
}

#[test]
fn former_counts_after_a_reply() {
    is_noticed_by_script(Breach::FormerCountsAfterAReply, crate::popular_files::read_after_an_early_link);
}

#[test]
fn newest_too_soon() {
    is_noticed_by_chance(Breach::NewestTooSoon, Jobs::Mixed, "something newer was sent or stored");
}

#[test]
fn no_time_for_hellos() {
    is_noticed_by_script(Breach::NoTimeForHellos, page_leases::timers::handover_beside_a_short_pause);
}

#[test]
fn storm_outlasts_hellos() {
    is_noticed_by_script(Breach::StormOutlastsHellos, page_leases::timers::storm_of_hellos);
}

#[test]
fn pages_trust_one_monitor() {
    is_noticed_by_script(Breach::PagesTrustOneMonitor, page_leases::timers::takeover_beside_a_silent_monitor);
}

#[test]
fn unsent_recall_lapses() {
    is_noticed_by_script(Breach::UnsentRecallLapses, page_leases::timers::recall_behind_a_stalled_store);
}

#[test]
fn change_outlives_lock() {
    is_noticed_by_script(Breach::ChangeOutlivesLock, file_locks::timers::commit_in_a_long_queue);
}

#[test]
fn queue_is_passed() {
    is_noticed_by_script(Breach::QueueIsPassed, file_locks::timers::newcomer_beside_a_move);
    is_noticed_by_script(Breach::QueueIsPassed, file_locks::timers::newcomer_beside_a_handover);
}
