//! Sends a part of a message as JSON, by `#[serde(with = "crate::described")]`. It then names its fields, so any release
//! can add one that has a default, with no new [level](crate::level). That suits what is only for people to read.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, de::DeserializeOwned, ser};

pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
    if out.is_human_readable() {
        return value.serialize(out);
    }
    out.serialize_bytes(&serde_json::to_vec(value).map_err(ser::Error::custom)?)
}

/// No bytes at all say nothing, like `{}`.
pub fn deserialize<'de, T: DeserializeOwned + Default, D: Deserializer<'de>>(
    input: D,
) -> Result<T, D::Error> {
    if input.is_human_readable() {
        return T::deserialize(input);
    }
    match &Bytes::deserialize(input)?[..] {
        [] => Ok(T::default()),
        json => serde_json::from_slice(json).map_err(de::Error::custom),
    }
}

#[cfg(test)]
mod tests {
    use crate::control::{AdminResponse, ClusterStatus};

    #[test]
    fn a_status_may_lack_fields_and_have_unknown_ones() {
        let json = br#"{"map_version": 7, "from_a_later_release": [1]}"#;
        let message = postcard::to_stdvec(&(0u8, &json[..])).unwrap();
        let status = ClusterStatus { map_version: 7, ..ClusterStatus::default() };
        assert_eq!(postcard::from_bytes(&message), Ok(AdminResponse::Status(Box::new(status))));
    }
}
