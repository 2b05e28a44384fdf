//! The tokenizer classes of `transformers` that replace the pipeline of `tokenizer.json` with their own.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::version_1::Rules;

/// The classes that apply `tokenizer.json` as it is.
const GENERIC_CLASS_NAMES: [&str; 3] = ["PreTrainedTokenizer", "TokenizersBackend", "PythonBackend"];
/// The `model_type`s of text models for which `AutoTokenizer` selects each class by default.
const MODEL_TYPES: [(&str, &[&str]); 12] = [
    ("CohereTokenizer", &["cohere", "cohere2"]),
    (
        "GPT2Tokenizer",
        &["codegen", "dbrx", "gpt2", "gpt_neo", "gptj", "hyperclovax_vision_v2", "opt", "phi", "starcoder2"],
    ),
    ("GPTNeoXTokenizer", &["falcon_mamba", "gpt_neox", "mamba", "mamba2", "mpt", "olmo", "olmoe", "rwkv"]),
    ("GemmaTokenizer", &["gemma", "gemma2", "gemma3", "gemma3_text", "recurrent_gemma"]),
    ("Qwen2Tokenizer", &["qwen2", "qwen2_moe", "qwen3", "qwen3_moe", "qwen3_next"]),
    ("RobertaTokenizer", &["bart", "longformer", "roberta"]),
    ("T5Tokenizer", &["mt5", "t5"]),
    ("XLMRobertaTokenizer", &["xlm-roberta"]),
    ("BertTokenizer", &["bert", "distilbert"]),
    ("Qwen3_5Tokenizer", &["qwen3_5", "qwen3_5_moe", "qwen3_5_moe_text", "qwen4_exp"]),
    ("Siglip2Tokenizer", &["siglip2"]),
    // For these types, `AutoTokenizer` also ignores the class that the files name.
    (
        "TokenizersBackend",
        &["granite", "internlm2", "jamba", "mistral", "mixtral", "nemotron", "olmo2", "phi3", "stablelm"],
    ),
];
/// The further types whose default class replaces the one that the files name.
const OVERRIDING_MODEL_TYPES: [&str; 7] =
    ["hyperclovax_vision_v2", "qwen2", "qwen3_5", "qwen3_5_moe", "qwen3_5_moe_text", "qwen4_exp", "siglip2"];
const QWEN2_PATTERN: &str =
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+";
const END_OF_TEXT: &str = "<|endoftext|>";
/// The special tokens that every class has a setting for.
pub(crate) const SPECIAL_TOKEN_NAMES: [&str; 7] =
    ["bos_token", "eos_token", "unk_token", "pad_token", "mask_token", "sep_token", "cls_token"];

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TokenizerClass {
    Llama,
    CodeLlama,
    Cohere,
    Gemma,
    Gpt2,
    GptNeoX,
    Qwen2,
    Roberta,
    T5,
    XlmRoberta,
}

fn find_declared_name<'a>(settings: &'a Value, model: &'a Value) -> Option<&'a str> {
    Some(settings["tokenizer_class"].as_str().or(model["tokenizer_class"].as_str())?.trim_end_matches("Fast"))
}

fn find_default_name(model_type: &str) -> Option<&'static str> {
    MODEL_TYPES.iter().find(|(_, types)| types.contains(&model_type)).map(|(name, _)| *name)
}

/// Returns the `model_type` if [`MODEL_TYPES`] lacks it and it may affect the class that `AutoTokenizer` selects.
pub(crate) fn find_unknown_model_type<'a>(settings: &Value, model: &'a Value) -> Option<&'a str> {
    let is_generic = find_declared_name(settings, model).is_some_and(|name| GENERIC_CLASS_NAMES.contains(&name));
    // `llama` has no default class.
    let is_known = |model_type| model_type == "llama" || find_default_name(model_type).is_some();
    model["model_type"].as_str().filter(|model_type| !is_generic && !is_known(model_type))
}

/// Returns the class that `AutoTokenizer` selects, or `None` if it applies `tokenizer.json` as it is.
pub(crate) fn find_class_name<'a>(
    settings: &'a Value,
    model: &'a Value,
    definition: &Value,
    rules: Rules,
) -> Option<&'a str> {
    let model_type = model["model_type"].as_str().filter(|_| rules >= Rules::Version5).unwrap_or_default();
    let default_name = find_default_name(model_type);
    let overrides_declared_name =
        default_name == Some("TokenizersBackend") || OVERRIDING_MODEL_TYPES.contains(&model_type);
    let name = find_declared_name(settings, model).filter(|_| !overrides_declared_name).or(default_name)?;
    let is_byte_level =
        ["pre_tokenizer", "decoder"].iter().any(|key| definition[key].to_string().contains("\"ByteLevel\""));
    let is_generic = GENERIC_CLASS_NAMES.contains(&name) || (name == "LlamaTokenizer" && is_byte_level);
    (!is_generic).then_some(name)
}

fn create_metaspace(prepend_scheme: &str, split: bool) -> Value {
    json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": prepend_scheme, "split": split})
}

fn create_byte_level(add_prefix_space: bool, use_regex: bool) -> Value {
    json!({"type": "ByteLevel", "add_prefix_space": add_prefix_space, "trim_offsets": true, "use_regex": use_regex})
}

fn create_sentencepiece_decoder(strips_space: bool) -> Value {
    let mut decoders = vec![
        json!({"type": "Replace", "pattern": {"String": "▁"}, "content": " "}),
        json!({"type": "ByteFallback"}),
        json!({"type": "Fuse"}),
    ];
    decoders.extend(strips_space.then(|| json!({"type": "Strip", "content": " ", "start": 1, "stop": 0})));
    json!({"type": "Sequence", "decoders": decoders})
}

/// Returns the character map of a SentencePiece model, which is all that its class keeps of `normalizer`.
fn find_character_map(normalizer: &Value) -> Value {
    let normalizers = normalizer["normalizers"].as_array().map_or(std::slice::from_ref(normalizer), Vec::as_slice);
    normalizers.iter().find(|normalizer| normalizer["type"] == "Precompiled").cloned().unwrap_or_default()
}

impl TokenizerClass {
    pub(crate) fn detect_class(name: &str, definition: &Value, rules: Rules) -> Option<Self> {
        let class = match name {
            "LlamaTokenizer" => Self::Llama,
            "GPT2Tokenizer" => Self::Gpt2,
            _ if rules < Rules::Version5 => return None,
            "CodeLlamaTokenizer" => Self::CodeLlama,
            "CohereTokenizer" => Self::Cohere,
            "GemmaTokenizer" => Self::Gemma,
            "GPTNeoXTokenizer" => Self::GptNeoX,
            "Qwen2Tokenizer" => Self::Qwen2,
            "RobertaTokenizer" | "BartTokenizer" => Self::Roberta,
            "T5Tokenizer" => Self::T5,
            "XLMRobertaTokenizer" => Self::XlmRoberta,
            _ => return None,
        };
        let model = &definition["model"];
        let has_class_model =
            if class.is_unigram() { model["vocab"].is_array() } else { model.get("merges").is_some() };
        has_class_model.then_some(class)
    }

    pub(crate) fn is_unigram(self) -> bool {
        matches!(self, Self::T5 | Self::XlmRoberta)
    }

    pub(crate) fn get_default_tokens(self) -> impl Iterator<Item = (&'static str, &'static str)> {
        const INFILLING_TOKENS: [(&str, &str); 4] = [
            ("prefix_token", "▁<PRE>"),
            ("middle_token", "▁<MID>"),
            ("suffix_token", "▁<SUF>"),
            ("eot_token", "▁<EOT>"),
        ];
        let texts: &[&str] = match self {
            Self::Llama | Self::CodeLlama => &["<s>", "</s>", "<unk>"],
            Self::Cohere => {
                &["<BOS_TOKEN>", "<|END_OF_TURN_TOKEN|>", "<UNK>", "<PAD>", "<MASK_TOKEN>", "<SEP>", "<CLS>"]
            }
            Self::Gemma => &["<bos>", "<eos>", "<unk>", "<pad>", "<mask>"],
            Self::Gpt2 => &[END_OF_TEXT; 3],
            Self::GptNeoX => &[END_OF_TEXT, END_OF_TEXT, END_OF_TEXT, "<|padding|>"],
            Self::Qwen2 => &["", END_OF_TEXT, END_OF_TEXT, END_OF_TEXT],
            Self::Roberta | Self::XlmRoberta => &["<s>", "</s>", "<unk>", "<pad>", "<mask>", "</s>", "<s>"],
            Self::T5 => &["", "</s>", "<unk>", "<pad>"],
        };
        let tokens = SPECIAL_TOKEN_NAMES.into_iter().zip(texts.iter().copied()).filter(|(_, text)| !text.is_empty());
        tokens.chain(INFILLING_TOKENS.into_iter().filter(move |_| self == Self::CodeLlama))
    }

    /// Replaces the normalizer, the pre-tokenizer, the decoder and the options of the model.
    pub(crate) fn replace_pipeline(self, definition: &mut Value, settings: &Value) {
        let has_byte_fallback = matches!(self, Self::Llama | Self::CodeLlama | Self::Gemma);
        let add_prefix_space = settings["add_prefix_space"].as_bool().unwrap_or(has_byte_fallback || self.is_unigram());
        definition["model"]["byte_fallback"] = has_byte_fallback.into();
        if !self.is_unigram() {
            definition["model"]["fuse_unk"] = has_byte_fallback.into();
            definition["model"]["ignore_merges"] = false.into();
        }
        let (byte_level, nfc) = (create_byte_level(add_prefix_space, true), json!({"type": "NFC"}));
        let create_sequence = |first, second| json!({"type": "Sequence", "pretokenizers": [first, second]});
        let create_split =
            |pattern, behavior| json!({"type": "Split", "pattern": pattern, "behavior": behavior, "invert": false});
        let (normalizer, pre_tokenizer, decoder) = match self {
            Self::Llama | Self::CodeLlama => {
                let prepend_scheme = match (add_prefix_space, self == Self::Llama && settings["legacy"] == true) {
                    (false, _) => "never",
                    (true, true) => "always",
                    (true, false) => "first",
                };
                let decoder = create_sentencepiece_decoder(add_prefix_space || self == Self::CodeLlama);
                (Value::Null, create_metaspace(prepend_scheme, false), decoder)
            }
            Self::Gemma => (
                json!({"type": "Replace", "pattern": {"String": " "}, "content": "▁"}),
                create_split(json!({"String": " "}), "MergedWithPrevious"),
                create_sentencepiece_decoder(false),
            ),
            Self::Gpt2 | Self::Roberta => (Value::Null, byte_level.clone(), byte_level),
            Self::GptNeoX => (nfc, byte_level.clone(), byte_level),
            Self::Cohere => {
                let digits = json!({"type": "Digits", "individual_digits": true});
                (nfc, create_sequence(digits, byte_level.clone()), byte_level)
            }
            Self::Qwen2 => {
                let split = create_split(json!({"Regex": QWEN2_PATTERN}), "Isolated");
                (nfc, create_sequence(split, create_byte_level(add_prefix_space, false)), byte_level)
            }
            Self::T5 | Self::XlmRoberta => {
                let metaspace =
                    create_metaspace(if add_prefix_space || self == Self::T5 { "always" } else { "never" }, true);
                let pre_tokenizer = create_sequence(json!({"type": "WhitespaceSplit"}), metaspace.clone());
                (find_character_map(&definition["normalizer"]), pre_tokenizer, metaspace)
            }
        };
        (definition["normalizer"], definition["pre_tokenizer"], definition["decoder"]) =
            (normalizer, pre_tokenizer, decoder);
    }

    /// Replaces the special tokens that enclose a text, if the class fixes them. They must be among `added_tokens`.
    pub(crate) fn replace_post_processor(self, definition: &mut Value, special_tokens: &BTreeMap<String, String>) {
        let names = match self {
            Self::GptNeoX => ["", ""],
            Self::Roberta => ["cls_token", "sep_token"],
            Self::T5 => ["", "eos_token"],
            Self::XlmRoberta => ["bos_token", "eos_token"],
            _ => return,
        };
        let find_token = |name| {
            let text = special_tokens.get(name)?;
            let token = definition["added_tokens"].as_array()?.iter().find(|token| token["content"] == *text)?;
            Some((text, json!({"id": text, "ids": [token["id"]], "tokens": [text]})))
        };
        let [prefix, suffix] = names.map(find_token);
        let create_piece =
            |token: &Option<(&String, Value)>| Some(json!({"SpecialToken": {"id": token.as_ref()?.0, "type_id": 0}}));
        let create_sequence = |id| Some(json!({"Sequence": {"id": id, "type_id": 0}}));
        let single =
            Vec::from_iter([create_piece(&prefix), create_sequence("A"), create_piece(&suffix)].into_iter().flatten());
        let pair = Vec::from_iter(single.iter().cloned().chain(create_sequence("B")));
        let tokens = BTreeMap::from_iter(prefix.into_iter().chain(suffix));
        definition["post_processor"] =
            json!({"type": "TemplateProcessing", "single": single, "pair": pair, "special_tokens": tokens});
    }
}
