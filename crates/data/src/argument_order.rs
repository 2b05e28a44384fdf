//! Sorts the keys of a JSON value as its schema lists them, which is the only order that a grammar allows.

use std::cell::RefCell;
use std::collections::HashMap;

use minijinja::Value;
use minijinja::value::{Serde, ValueKind};
use regex::Regex;
use serde_json::Value as Schema;

use crate::grammar::SchemaValidator;
use crate::template_environment::format_default_json;

/// Sorts the keys of every object in `value`. Keys that `schema` does not list keep their order, after the others.
pub(crate) fn order_keys(value: &Value, schema: &Schema) -> Value {
    order_nested_keys(value, &[schema], &RootSchema { schema, validators: RefCell::default() })
}

/// Returns the JSON pointer to `target`, which is borrowed from `root`.
fn find_pointer(root: &Schema, target: &Schema) -> Option<String> {
    let find_in_child = |key: &str, child| {
        find_pointer(child, target).map(|pointer| format!("/{}{pointer}", key.replace('~', "~0").replace('/', "~1")))
    };
    match root {
        _ if std::ptr::eq(root, target) => Some(String::new()),
        Schema::Object(fields) => fields.iter().find_map(|(key, child)| find_in_child(key, child)),
        Schema::Array(items) => {
            items.iter().zip(0..).find_map(|(child, index)| find_in_child(&index.to_string(), child))
        }
        _ => None,
    }
}

/// A function's whole schema, which resolves references.
struct RootSchema<'a> {
    schema: &'a Schema,
    /// By the address of a union's member. `None` if that does not compile.
    validators: RefCell<HashMap<*const Schema, Option<SchemaValidator>>>,
}

impl RootSchema<'_> {
    /// Returns the first member of a union that `value` satisfies. There may be none, because the grammar of a schema
    /// that is not strict ignores some keywords; all members then apply.
    fn select_members<'a>(&self, value: &Value, members: &'a [Schema]) -> &'a [Schema] {
        let (text, mut validators) = (format_default_json(value).unwrap_or_default(), self.validators.borrow_mut());
        let is_satisfied = |member: &&Schema| {
            let compile_member =
                || SchemaValidator::for_subschema(self.schema.clone(), &find_pointer(self.schema, member)?).ok();
            let validator = validators.entry(*member).or_insert_with(compile_member);
            validator.as_ref().is_some_and(|validator| validator.validate_text(&text).is_ok())
        };
        members.iter().find(is_satisfied).map_or(members, std::slice::from_ref)
    }
}

/// A keyword and its value.
type Constraint<'a> = (&'a str, &'a Schema);

/// Appends the keywords of `schema`. As in the grammar, the schemas that a keyword refers to or composes replace it at its position.
fn collect_constraints<'a>(
    value: &Value,
    schema: &'a Schema,
    root: &RootSchema<'a>,
    visited: &mut Vec<&'a Schema>,
    constraints: &mut Vec<Constraint<'a>>,
) {
    if visited.iter().any(|other| std::ptr::eq(*other, schema)) {
        return;
    }
    visited.push(schema);
    for (keyword, argument) in schema.as_object().into_iter().flatten() {
        let components = match (keyword.as_str(), argument) {
            ("allOf", Schema::Array(members)) => members,
            ("anyOf" | "oneOf", Schema::Array(members)) => root.select_members(value, members),
            ("$ref", Schema::String(reference)) => {
                let target = reference.strip_prefix('#').and_then(|pointer| root.schema.pointer(pointer));
                target.map(std::slice::from_ref).unwrap_or_default()
            }
            constraint => {
                constraints.push(constraint);
                continue;
            }
        };
        components.iter().for_each(|component| collect_constraints(value, component, root, visited, constraints));
    }
}

/// `value` satisfies all of `schemas`.
fn order_nested_keys(value: &Value, schemas: &[&Schema], root: &RootSchema) -> Value {
    let items = match value.kind() {
        ValueKind::Map | ValueKind::Seq => Vec::from_iter(value.try_iter().into_iter().flatten()),
        _ => return value.clone(),
    };
    let (mut visited, mut constraints) = (Vec::new(), Vec::new());
    schemas.iter().for_each(|schema| collect_constraints(value, schema, root, &mut visited, &mut constraints));
    let list_arguments = |keyword: &'static str| constraints.iter().filter(move |it| it.0 == keyword).map(|it| it.1);
    let mut literals = list_arguments("const").chain(list_arguments("enum").filter_map(Schema::as_array).flatten());
    if let Some(literal) = literals.find(|it| serde_json::to_value(value).is_ok_and(|value| value == **it)) {
        return Value::from(Serde(literal));
    }
    let order_child = |child: &Value, mut child_schemas: Vec<_>, default_keyword| {
        if child_schemas.is_empty() {
            child_schemas.extend(list_arguments(default_keyword));
        }
        order_nested_keys(child, &child_schemas, root)
    };
    if value.kind() == ValueKind::Seq {
        let list_schemas = |index: usize| list_arguments("prefixItems").filter_map(|it| it.get(index)).collect();
        return items.iter().enumerate().map(|(index, item)| order_child(item, list_schemas(index), "items")).collect();
    }
    let property_names = list_arguments("properties").filter_map(Schema::as_object).flat_map(|it| it.keys());
    let required_names = list_arguments("required").filter_map(Schema::as_array).flatten().filter_map(Schema::as_str);
    let names = Vec::from_iter(property_names.map(String::as_str).chain(required_names));
    let mut keys = Vec::from_iter(items.iter().map(Value::to_string));
    keys.sort_by_cached_key(|key| names.iter().position(|name| name == key).unwrap_or(usize::MAX));
    Value::from_pairs(keys.into_iter().map(|key| {
        let pattern_schemas = (list_arguments("patternProperties").filter_map(Schema::as_object).flatten())
            .filter_map(|(pattern, schema)| Regex::new(pattern).ok()?.is_match(&key).then_some(schema));
        let child_schemas = list_arguments("properties").filter_map(|it| it.get(&key)).chain(pattern_schemas).collect();
        let child = order_child(&value.get_attr(&key).unwrap_or_default(), child_schemas, "additionalProperties");
        (key, child)
    }))
}
