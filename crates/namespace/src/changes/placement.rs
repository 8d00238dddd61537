//! Choosing a subtree's rank: `rankfs pin` and `rankfs spread`.

use rankfs_proto::{Errno, Ino, RankId, control::Service, ops::Outcome};

use crate::{
    rows::{Export, Key},
    stop::{Step, require},
    view::{Node, View, shadows},
};

/// Stores the order. [`crate::maintenance`] carries it out, through any number of takeovers.
pub fn start_move(view: &mut View, dir: Ino, to: RankId, pinned: bool) -> Step<Outcome> {
    let mut dir = live_directory(view, dir)?;
    require(view.map.service(to) == Some(Service::Serving), Errno::Invalid)?;
    if dir.ino == Ino::ROOT {
        return require(to == dir.rank, Errno::Invalid).map(|()| Outcome::Done);
    }
    require(!dir.directory()?.leaving, Errno::Busy)?;
    dir.directory_mut()?.pinned = pinned;
    let parent = view.node(dir.parent())?.handle();
    shadows::settle(view, &mut dir, parent)?;
    view.put(dir.rank, Key::Export(dir.ino), &Export::new(to, true))?;
    // The ranks that have parts of the subtree are those that keep a shadow of its top.
    for &rank in dir.directory()?.shadows.iter().filter(|&&rank| pinned && rank != to) {
        view.put(rank, Key::Gather(dir.ino), &Export::new(to, false))?;
    }
    Ok(Outcome::Done)
}

pub fn spread(view: &mut View, dir: Ino, on: bool) -> Step<Outcome> {
    let mut dir = live_directory(view, dir)?;
    dir.directory_mut()?.spread = on;
    view.save(&dir)?;
    if on {
        // Now rather than at each rank's first child, when the directories above may be down.
        let serving: Vec<_> = view.map.serving().collect();
        shadows::cast(view, dir.handle(), &serving)?;
    }
    Ok(Outcome::Done)
}

fn live_directory(view: &mut View, dir: Ino) -> Step<Node> {
    view.plan.safe_only = true;
    let dir = view.home(dir)?;
    require(!dir.directory()?.removed, Errno::NotFound)?;
    Ok(dir)
}
