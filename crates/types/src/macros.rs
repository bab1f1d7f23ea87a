//! Declarations of the newtypes.

/// Declares an integer newtype that encodes as its inner value.
macro_rules! define_quantity {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize, ssz_derive::Encode, ssz_derive::Decode)]
        #[derive(utoipa::ToSchema)]
        #[ssz(struct_behaviour = "transparent")]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        /// Saturating addition.
        impl std::ops::Add<$inner> for $name {
            type Output = Self;
            fn add(self, offset: $inner) -> Self {
                Self(self.0.saturating_add(offset))
            }
        }

        /// Saturating subtraction.
        impl std::ops::Sub<$inner> for $name {
            type Output = Self;
            fn sub(self, offset: $inner) -> Self {
                Self(self.0.saturating_sub(offset))
            }
        }
    };
}

/// Declares a fixed-length byte string whose text form is hex. A type that reads further forms
/// names its parser, the parser's error and its JSON schema.
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident($length:literal)) => {
        define_bytes! {
            $(#[$attribute])* $name($length),
            $crate::text::parse_hex => $crate::text::HexError,
            $crate::text::build_hex_schema($length)
        }
    };
    ($(#[$attribute:meta])* $name:ident($length:literal), $parse:expr => $error:ty, $schema:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(ssz_derive::Encode, ssz_derive::Decode)]
        #[ssz(struct_behaviour = "transparent")]
        pub struct $name(pub [u8; $length]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{self:.16}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = $error;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $parse(text).map(Self)
            }
        }

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                $schema.into()
            }
        }

        impl utoipa::ToSchema for $name {}

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str($crate::text::BytesVisitor($parse)).map(Self)
            }
        }
    };
}
