//! Tests of the committee and its ratifications.
