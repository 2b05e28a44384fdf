//! Sorts the keys of a JSON value as its schema lists them, which is the only order that a grammar allows.

use minijinja::Value;
use minijinja::value::ValueKind;
use serde_json::Value as Schema;

/// Returns `schema` and the schemas that it refers to or composes, each once.
fn list_component_schemas<'a>(schema: &'a Schema, root: &'a Schema) -> Vec<&'a Schema> {
    let (mut components, mut pending) = (Vec::<&Schema>::new(), vec![schema]);
    while let Some(schema) = pending.pop() {
        if components.iter().any(|other| std::ptr::eq(*other, schema)) {
            continue;
        }
        components.push(schema);
        let lists = ["allOf", "anyOf", "oneOf"].into_iter().filter_map(|keyword| schema[keyword].as_array());
        pending.extend(lists.flatten().rev());
        pending.extend(schema["$ref"].as_str().and_then(|reference| root.pointer(reference.strip_prefix('#')?)));
    }
    components
}

/// Keys that `schema` does not list keep their order, after the others. `root` resolves references.
pub(crate) fn order_keys(value: &Value, schema: &Schema, root: &Schema) -> Value {
    let items = match value.kind() {
        ValueKind::Map | ValueKind::Seq => Vec::from_iter(value.try_iter().into_iter().flatten()),
        _ => return value.clone(),
    };
    let components = list_component_schemas(schema, root);
    if value.kind() == ValueKind::Seq {
        let order_item = |(index, item): (usize, &Value)| {
            let item_schema = components.iter().find_map(|it| it["prefixItems"].get(index).or(it.get("items")));
            order_keys(item, item_schema.unwrap_or(&Schema::Null), root)
        };
        return items.iter().enumerate().map(order_item).collect();
    }
    let mut keys = Vec::from_iter(items.iter().map(Value::to_string));
    let lists_all_keys = |it: &&&Schema| keys.iter().all(|key| it["properties"].get(key).is_some());
    let components = components.iter().find(lists_all_keys).map_or(components.clone(), |component| vec![*component]);
    let properties = Vec::from_iter(components.iter().filter_map(|it| it["properties"].as_object()).flatten());
    let find_index = |key: &str| properties.iter().position(|(name, _)| *name == key);
    keys.sort_by_cached_key(|key| find_index(key).unwrap_or(usize::MAX));
    let additional_schema = components.iter().find_map(|it| it.get("additionalProperties")).unwrap_or(&Schema::Null);
    Value::from_pairs(keys.into_iter().map(|key| {
        let item_schema = find_index(&key).map_or(additional_schema, |index| properties[index].1);
        let item = order_keys(&value.get_attr(&key).unwrap_or_default(), item_schema, root);
        (key, item)
    }))
}
