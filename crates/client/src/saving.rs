//! Saving what a client knows, so that another process on the same machine can go on in its place.
//!
//! That process may be of the next release, so what is saved is a stored format. Fields are found by their names. A new one needs a
//! default that is true of a process which never had it, and one whose meaning changes needs a new name. A tuple has no names, so it must keep its shape.
//! An unknown name is refused, so
//! nothing is ever dropped in silence. The modules here are for `#[serde(with)]`.

/// What must end before a client can be saved, in words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Busy(pub &'static str);

impl Busy {
    pub fn unless(is_at_rest: bool, what: &'static str) -> Result<(), Busy> {
        if is_at_rest { Ok(()) } else { Err(Busy(what)) }
    }
}

pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// For values with an [`Instant`](std::time::Instant) in them, which is saved as a reading of the machine's monotonic clock.
pub mod ages {
    use std::{
        hash::Hash,
        sync::LazyLock,
        time::{Duration, Instant},
    };

    use rustc_hash::FxHashMap;
    use rustix::time::{ClockId, clock_gettime};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

    /// When that clock showed zero. The standard library has no other way to its readings.
    static ZERO: LazyLock<Instant> = LazyLock::new(|| {
        let attempt = |_| {
            let shown = clock_gettime(ClockId::Monotonic);
            Instant::now() - Duration::new(shown.tv_sec as u64, shown.tv_nsec as u32)
        };
        // A thread that is preempted between the two readings finds too late a time.
        (0..8).map(attempt).min().expect("it has tried")
    });

    pub trait Aged {
        type Saved: Serialize + DeserializeOwned;
        fn save(&self) -> Self::Saved;
        fn load(saved: Self::Saved) -> Self;
    }

    impl Aged for Instant {
        type Saved = u64;
        fn save(&self) -> u64 {
            self.duration_since(*ZERO).as_nanos() as u64
        }
        fn load(nanos: u64) -> Instant {
            *ZERO + Duration::from_nanos(nanos)
        }
    }

    impl<T: Aged> Aged for Option<T> {
        type Saved = Option<T::Saved>;
        fn save(&self) -> Self::Saved {
            self.as_ref().map(T::save)
        }
        fn load(saved: Self::Saved) -> Self {
            saved.map(T::load)
        }
    }

    impl<A: Clone + Serialize + DeserializeOwned, T: Aged> Aged for (A, T) {
        type Saved = (A, T::Saved);
        fn save(&self) -> Self::Saved {
            (self.0.clone(), self.1.save())
        }
        fn load((other, saved): Self::Saved) -> Self {
            (other, T::load(saved))
        }
    }

    impl<A, B, T: Aged> Aged for (A, B, T)
    where
        A: Clone + Serialize + DeserializeOwned,
        B: Clone + Serialize + DeserializeOwned,
    {
        type Saved = (A, B, T::Saved);
        fn save(&self) -> Self::Saved {
            (self.0.clone(), self.1.clone(), self.2.save())
        }
        fn load((first, second, saved): Self::Saved) -> Self {
            (first, second, T::load(saved))
        }
    }

    impl<K: Clone + Eq + Hash + Serialize + DeserializeOwned, T: Aged> Aged for FxHashMap<K, T> {
        type Saved = Vec<(K, T::Saved)>;
        fn save(&self) -> Self::Saved {
            self.iter().map(|(key, value)| (key.clone(), value.save())).collect()
        }
        fn load(saved: Self::Saved) -> Self {
            saved.into_iter().map(|(key, value)| (key, T::load(value))).collect()
        }
    }

    pub fn serialize<T: Aged, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        value.save().serialize(to)
    }

    pub fn deserialize<'de, T: Aged, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        Deserialize::deserialize(from).map(T::load)
    }
}

/// For a large type of the protocol, which is saved as it is sent. That is far shorter, and only grows.
pub mod wire {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        let bytes = postcard::to_extend(value, smallvec::SmallVec::<[u8; 128]>::new());
        to.serialize_bytes(&bytes.map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        postcard::from_bytes(Deserialize::deserialize(from)?).map_err(de::Error::custom)
    }
}

/// For a caller, with the fields that no message has.
pub mod whole_caller {
    use rankfs_proto::{Caller, load::Thread};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(caller: &Caller, to: S) -> Result<S::Ok, S::Error> {
        (caller, caller.process_group, caller.process, caller.thread.0).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Caller, D::Error> {
        let (sent, process_group, process, thread) = Deserialize::deserialize(from)?;
        Ok(Caller { process_group, process, thread: Thread(thread), ..sent })
    }
}
