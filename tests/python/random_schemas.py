"""Random JSON schemas whose instances are short enough for a random model to complete."""

from random import Random
from typing import Any

KEYS = ["a", "b", "é", 'q"', "enum", "pattern"]
LITERALS = [None, True, 0, -7, 1.5, 94.95886283158103, "", "yes", 'a"\\\n', "日本", [1, "a"], {"a": None}]
CLASSES = ["[a-c]", '[^"]', r"[^\\/]", r'[^"\\]', "[^a-z]", r"\d", r"\w", r"\s", r"\S", r"\W", r"[^\d]", ".", '"', "é"]
BOUNDS = [-(2**63), -(2**53) - 3, -1000, -3, 0, 4, 7, 250, 2**53 + 3, 2**63 - 1]


def create_pattern(random: Random) -> str:
    parts = [random.choice(CLASSES) + random.choice(["", "?", "{2}", "{1,3}"]) for _ in range(random.randint(1, 3))]
    return f"^(?:{random.choice(['', '', '|']).join(parts)})$"


def create_string_schema(random: Random) -> dict[str, Any]:
    options: list[dict[str, Any]] = [
        {"minLength": random.randint(0, 2), "maxLength": random.randint(2, 5)},
        {"pattern": create_pattern(random)},
        {"pattern": create_pattern(random), "maxLength": 9},
        {"format": random.choice(["date", "ipv4", "uuid"])},
    ]
    return {"type": "string"} | random.choice(options)


def create_number_schema(random: Random) -> dict[str, Any]:
    low, high = random.choice(BOUNDS[:5]), random.choice(BOUNDS[5:])
    bounds = {random.choice(["minimum", "exclusiveMinimum"]): low, random.choice(["maximum", "exclusiveMaximum"]): high}
    kinds: list[dict[str, Any]] = [{"type": "integer"}, {"type": "integer", "multipleOf": 3}, {"type": "number"}]
    return random.choice(kinds) | bounds


def create_object_schema(random: Random, depth: int) -> dict[str, Any]:
    keys = random.sample(KEYS, random.randint(0, 3))
    schema = {
        "type": "object",
        "properties": {key: create_schema(random, depth - 1) for key in keys},
        "required": [key for key in keys if random.random() < 0.7],
        "additionalProperties": False,
    }
    if random.random() < 0.3:
        key_pattern = random.choice(["^[xy]$", r'^x[^"]$'])
        schema |= {"patternProperties": {key_pattern: create_schema(random, 0)}, "required": keys}
        schema |= {"minProperties": len(keys) + random.randint(0, 2), "maxProperties": len(keys) + 2}
    return schema


def create_schema(random: Random, depth: int) -> dict[str, Any]:
    """References point to `#/$defs/item`."""
    match random.randrange(8 if depth > 0 else 4):
        case 0 | 1:
            return create_string_schema(random)
        case 2:
            return create_number_schema(random)
        case 3:
            return {"enum": random.sample(LITERALS, 3)}
        case 4:
            items = create_schema(random, depth - 1)
            return {"type": "array", "items": items, "minItems": random.randint(0, 2), "maxItems": 2}
        case 5:
            return {"anyOf": [create_schema(random, depth - 1) for _ in range(2)]}
        case 6:
            return {"$ref": "#/$defs/item"}
        case _:
            return create_object_schema(random, depth)


def create_root_schema(random: Random) -> dict[str, Any]:
    return create_object_schema(random, 3) | {"$defs": {"item": create_schema(random, 0)}}
