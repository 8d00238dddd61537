//! Takes rows out of a small, sound namespace. The simulator does the same to those that its runs end with.

use itertools::Itertools;
use rankfs_proto::{
    Ino, Kind, Name,
    control::{RankMap, RankSlot, Service},
    seal::{Seal, SealId},
};

use super::{Harm, trial};
use crate::{
    audit::tests::{A, B, FILE, Rows},
    rows::{Inode, Key, Mark, Place, Shadow, Stage, decode, encode},
};

fn two_ranks() -> RankMap {
    let ranks = vec![RankSlot { epoch: 1, holder: None, service: Service::Serving }; 2];
    RankMap { ranks, ..RankMap::default() }
}

fn mend(rows: &mut Rows) -> Vec<(String, Harm)> {
    let mended = trial::mend(&mut rows.0, &[0, 1], &two_ranks()).unwrap();
    mended.findings.into_iter().map(|it| (String::from_utf8(it.path).unwrap(), it.harm)).collect()
}

fn inode(rows: &Rows, ino: Ino) -> Option<Inode> {
    (0..2).find_map(|rank| match decode(rows.0.get(&(rank, Key::Inode(ino)))?)? {
        Place::Here(inode) => Some(inode),
        Place::Moved { .. } => None,
    })
}

#[test]
fn whichever_rows_are_lost_the_rest_is_kept_and_no_door_opens() {
    for lost in Rows::sound().0.into_keys().powerset() {
        let mut rows = Rows::sound();
        rows.0.retain(|key, _| !lost.contains(key));
        let left = [Ino::ROOT, A.ino, B.ino, FILE.ino].map(|ino| (ino, inode(&rows, ino)));
        mend(&mut rows);
        for (ino, before) in left {
            match (before, inode(&rows, ino)) {
                (Some(before), Some(after)) => {
                    let parent = inode(&rows, after.parent).map(|it| (it.core.uid, it.core.mode));
                    assert_eq!(before.core, after.core, "without {lost:?}");
                    assert!(before.parent == after.parent || parent == Some((0, 0o700)), "without {lost:?}");
                }
                (None, Some(new)) => {
                    assert_eq!((new.core.uid, new.core.mode), (0, 0o700), "without {lost:?}")
                }
                (before, None) => assert_eq!(before, None, "without {lost:?}"),
            }
        }
    }
}

#[test]
fn a_directory_gets_its_name_back_and_a_file_cannot() {
    let mut rows = Rows::sound();
    rows.unname(A, "b");
    assert_eq!(mend(&mut rows), []);
    assert_eq!(rows.0, Rows::sound().0);

    rows.unname(B, "file");
    assert_eq!(mend(&mut rows), [("/a/b".into(), Harm::Entries(1)), ("/link".into(), Harm::Links)]);
}

#[test]
fn a_cycle_is_cut_and_a_users_lost_and_found_is_not_used() {
    let (mut rows, root) = (Rows::sound(), rankfs_proto::Handle::ROOT);
    rows.unname(root, "a");
    rows.directory(A, B.ino, "a", 3, 1);
    rows.name(B, "a", A, Kind::Directory);
    rows.name(root, "lost+found", FILE, Kind::File);
    mend(&mut rows);
    let found_in = inode(&rows, inode(&rows, A.ino).unwrap().parent).unwrap();
    assert_eq!(found_in.directory.unwrap().name, Name::new("lost+found.2"));
}

#[test]
fn a_file_that_two_ranks_have_stays_on_one() {
    let mut rows = Rows::sound();
    for key in [Key::Inode(FILE.ino), Key::Counts(FILE.ino)] {
        rows.0.insert((0, key.clone()), rows.0[&(1, key)].clone());
    }
    assert_eq!(mend(&mut rows), []);
}

#[test]
fn marks_that_their_inode_does_not_know_of_go() {
    for it in [A, FILE] {
        let mut rows = Rows::sound();
        rows.0.insert((it.rank, Key::Marks(it.ino)), encode(&Vec::<Mark>::new()));
        assert_eq!(mend(&mut rows), []);
        assert_eq!(rows.0, Rows::sound().0);
    }
}

#[test]
fn a_sealed_tree_gets_its_missing_marks_though_no_rank_is_damaged_now() {
    let (mut rows, seal) = (Rows::sound(), SealId { top: A, serial: 1, sealer: 0 });
    let mut top = inode(&rows, A.ino).unwrap();
    top.core.seal = Seal::Top;
    let mark = Mark { seal, links: 3, ctime: Default::default(), stage: Stage::Complete };
    rows.0.insert((A.rank, Key::Inode(A.ino)), encode(&Place::Here(top)));
    rows.0.insert((A.rank, Key::Marks(A.ino)), encode(&vec![mark]));
    trial::mend(&mut rows.0, &[], &two_ranks()).unwrap();
    for it in [B, FILE] {
        let marks: Vec<Mark> = decode(&rows.0[&(it.rank, Key::Marks(it.ino))]).unwrap();
        assert_eq!((marks[0].seal, inode(&rows, it.ino).unwrap().core.seal), (seal, Seal::Marked));
    }
}

#[test]
fn a_stub_goes_if_its_inode_was_lost_or_it_leads_to_itself() {
    let stub = (0, Key::Inode(Ino(99)));
    for (to, unsound, stays) in [(1, &[][..], true), (1, &[1], false), (0, &[], false)] {
        let mut rows = Rows::sound();
        rows.0.insert(stub.clone(), encode(&Place::Moved { to, expires: None }));
        trial::mend(&mut rows.0, unsound, &two_ranks()).unwrap();
        assert_eq!(rows.0.contains_key(&stub), stays, "to {to}, with damage in {unsound:?}");
    }
}

#[test]
fn a_sealed_tree_gets_its_marks_though_only_a_shadow_is_left_of_its_top() {
    let (mut rows, seal) = (Rows::sound(), SealId { top: A, serial: 1, sealer: 0 });
    let mut top = inode(&rows, A.ino).unwrap();
    top.core.seal = Seal::Top;
    rows.0.remove(&(A.rank, Key::Inode(A.ino)));
    rows.0
        .insert((B.rank, Key::Shadow(A.ino)), encode(&Shadow::of(A, &top, top.directory.as_ref().unwrap())));
    let mark = Mark { seal, links: 2, ctime: Default::default(), stage: Stage::Complete };
    rows.0.insert((B.rank, Key::Marks(B.ino)), encode(&vec![mark]));
    trial::mend(&mut rows.0, &[A.rank], &two_ranks()).unwrap();
    for it in [A, B, FILE] {
        let marks: Vec<Mark> = decode(&rows.0[&(it.rank, Key::Marks(it.ino))]).unwrap();
        assert_eq!(marks[0].seal, seal);
    }
}
