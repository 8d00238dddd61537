//! Finds out how a type is laid out, by playing a deserializer that makes up whatever it is asked for.
//!
//! `serde-reflection` does this too, but it must be given each nested enum by name, and wants all names to differ. The
//! stored types have private enums, and several are called `Place` or `Catalog`.

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet},
};

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor, value::Error,
};

/// Begins the shape of what only the newest level may use. It adds no bytes.
pub const NEWEST: &str = "newest ";
const MAX_ATTEMPTS: usize = 100_000;

pub struct Layouts {
    /// One for each struct, and one for each variant with its number.
    pub lines: BTreeSet<String>,
    /// By enum, the variants that have no line yet.
    unseen: BTreeMap<&'static str, BTreeSet<usize>>,
    /// By enum, the variants inside which it was first met.
    ways: BTreeMap<&'static str, Vec<Choice>>,
    /// Those that the present attempt is inside, and those that lead it to an unseen one.
    trail: Vec<Choice>,
    aim: Vec<Choice>,
    rng: SmallRng,
}

/// An enum, and the number of a variant.
type Choice = (&'static str, usize);

impl Layouts {
    pub fn new() -> Layouts {
        let (lines, unseen, ways, trail, aim) = Default::default();
        Layouts { lines, unseen, ways, trail, aim, rng: SmallRng::seed_from_u64(0) }
    }

    /// Adds `T` and all that it can contain. Each attempt takes one variant of each enum that it meets.
    pub fn add<T: DeserializeOwned>(&mut self, what: &str) {
        for _ in 0..MAX_ATTEMPTS {
            let mut shape = String::new();
            let unseen = self.unseen.iter().find_map(|(path, numbers)| Some((*path, *numbers.first()?)));
            self.aim = unseen.map_or(Vec::new(), |goal| [&self.ways[goal.0][..], &[goal]].concat());
            self.trail.clear();
            // A type may refuse what was made up. Another attempt then has other variants.
            if T::deserialize(Tracer { layouts: self, shape: &mut shape }).is_ok()
                && self.unseen.values().all(BTreeSet::is_empty)
            {
                self.lines.insert(format!("[{what}] {shape}"));
                return;
            }
        }
        panic!("some variants in {what} were never reached: {:?}", self.unseen);
    }
}

/// Writes the shape of one value: a primitive, a collection, or the name of a type that has lines of its own.
struct Tracer<'a> {
    layouts: &'a mut Layouts,
    shape: &'a mut String,
}

/// The parts of a struct, a tuple or a collection. A collection gets one element.
struct Parts<'a> {
    layouts: &'a mut Layouts,
    count: usize,
    shapes: Vec<String>,
}

impl<'de> Tracer<'_> {
    fn parts<V: Visitor<'de>>(&mut self, count: usize, visitor: V) -> Result<(V::Value, Vec<String>), Error> {
        let mut parts = Parts { layouts: self.layouts, count, shapes: Vec::new() };
        Ok((visitor.visit_seq(&mut parts)?, parts.shapes))
    }

    fn define(self, name: &str, body: &str) {
        self.layouts.lines.insert(format!("{name} {body}"));
        *self.shape = name.to_owned();
    }
}

macro_rules! primitives {
    ($($method:ident $visit:ident $name:literal ($($value:expr)?),)+) => {
        $(fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.shape = $name.to_owned();
            visitor.$visit($($value)?)
        })+
    };
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    primitives! {
        deserialize_unit visit_unit "()" (),
        deserialize_bool visit_bool "bool" (false),
        deserialize_u8 visit_u8 "u8" (1),
        deserialize_u16 visit_u16 "u16" (1),
        deserialize_u32 visit_u32 "u32" (1),
        deserialize_u64 visit_u64 "u64" (1),
        deserialize_u128 visit_u128 "u128" (1),
        deserialize_i32 visit_i32 "i32" (1),
        deserialize_i64 visit_i64 "i64" (1),
        deserialize_str visit_str "str" (""),
        deserialize_string visit_str "str" (""),
        deserialize_bytes visit_bytes "bytes" (b""),
        deserialize_byte_buf visit_bytes "bytes" (b""),
    }

    serde::forward_to_deserialize_any! { i8 i16 f32 f64 char unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("{} has a kind of part that no stored type had so far: add it here", type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = visitor.visit_some(Tracer { layouts: self.layouts, shape: self.shape })?;
        self.shape.push('?');
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let (value, element) = self.parts(1, visitor)?;
        *self.shape = format!("[{}]", element.concat());
        Ok(value)
    }

    /// It is encoded as a list of pairs.
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut parts = Parts { layouts: self.layouts, count: 2, shapes: Vec::new() };
        let value = visitor.visit_map(&mut parts)?;
        *self.shape = format!("[{}]", tuple(&parts.shapes));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(mut self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(count, visitor)?;
        *self.shape = tuple(&shapes);
        Ok(value)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        let mut inner = String::new();
        let value = visitor.visit_newtype_struct(Tracer { layouts: self.layouts, shape: &mut inner })?;
        match name {
            "Newest" => *self.shape = format!("{NEWEST}{inner}"),
            _ => self.define(name, &tuple(&[inner])),
        }
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        mut self,
        name: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(count, visitor)?;
        self.define(name, &tuple(&shapes));
        Ok(value)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(fields.len(), visitor)?;
        self.define(name, &record(fields, &shapes));
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (path, Layouts { unseen, ways, trail, aim, rng, .. }) =
            (type_name::<V::Value>(), &mut *self.layouts);
        // To follow the aim always might be to recurse for ever.
        let aimed = aim.iter().find(|(its, _)| *its == path).filter(|_| rng.random_bool(0.8));
        let number = aimed.map_or_else(|| rng.random_range(0..variants.len()), |(_, number)| *number);
        unseen.entry(path).or_insert_with(|| (0..variants.len()).collect());
        ways.entry(path).or_insert_with(|| trail.clone());
        trail.push((path, number));
        let mut payload = String::new();
        let value =
            visitor.visit_enum(Variant(number, Tracer { layouts: self.layouts, shape: &mut payload }))?;
        self.layouts.trail.pop();
        self.layouts.unseen.entry(path).and_modify(|unseen| _ = unseen.remove(&number));
        self.define(name, format!("#{number:02} {} {payload}", variants[number]).trim_end());
        Ok(value)
    }
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        (self.shapes.len() < self.count).then(|| self.next_value_seed(seed)).transpose()
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let mut shape = String::new();
        let value = seed.deserialize(Tracer { layouts: self.layouts, shape: &mut shape })?;
        self.shapes.push(shape);
        Ok(value)
    }
}

struct Variant<'a>(usize, Tracer<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Tracer<'a>), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.0))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(mut self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.parts(fields.len(), visitor)?;
        *self.shape = record(fields, &shapes);
        Ok(value)
    }
}

/// An array is a tuple too, so equal parts are counted.
fn tuple(shapes: &[String]) -> String {
    match shapes.iter().all_equal_value() {
        Ok(shape) if shapes.len() > 2 => format!("({shape} x {})", shapes.len()),
        _ => format!("({})", shapes.join(", ")),
    }
}

/// A field of `()` takes no bytes. It stands for one that an older format lacks.
fn record(fields: &[&str], shapes: &[String]) -> String {
    format!(
        "{{ {} }}",
        fields
            .iter()
            .zip(shapes)
            .filter(|(_, shape)| *shape != "()")
            .map(|(field, shape)| format!("{field}: {shape}"))
            .join(", ")
    )
}
