//! The built-in sample corpus: short stories expanded from a grammar.
//!
//! Each story keeps its characters, object and location, so a model first learns spelling and syntax, and then keeps
//! improving as it learns to copy from the context.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::ops::Range;

const SAMPLE_BYTES: usize = 4 << 20;

/// Each symbol's alternatives, separated by `|`. `{symbol}` expands afresh. A symbol that starts with an uppercase
/// letter expands once for each story.
const GRAMMAR: &[(&str, &str)] = &[
    (
        "story",
        "{opening} {middle} {middle} {ending}|{opening} {middle} {middle} {middle} {ending}|{dialogue}|{fact} {fact}",
    ),
    ("Hero", "Ada|Bruno|Clara|Dmitri|Elena|Farid|Greta|Hugo|Imani|Jonas|Keiko|Luis|Mara|Nils|Omar|Priya"),
    ("Friend", "Quinn|Rosa|Samir|Tessa|Ulrich|Vera|Wen|Ximena|Yusuf|Zora|the {job}|the {trait} {job}"),
    ("Object", "{item}|{adjective} {item}|{color} {item}"),
    ("Location", "{location}"),
    ("Animal", "{animal}"),
    (
        "opening",
        "{time}, {Hero} {moved} to the {Location} with a {Object}.|{Hero} was a {trait} {job} who lived near the {Location}.\
         |The {Animal} {moved} {preposition} the {Location} while {Hero} was {activity}.\
         |{time}, {Hero} and {Friend} {found} a {Object} {preposition} the {Location}.\
         |The {job} {handled} a {Object} and gave it to {Hero}.|There was a {adjective} {item} {preposition} the {Location}.",
    ),
    (
        "middle",
        "{Hero} {handled} the {Object} {adverb}.|The {Animal} {moved} {adverb} {preposition} the {location}.\
         |\"{question}\" asked {Friend}. \"{reply}\" said {Hero}.|The weather was {weather}, so {Hero} {moved} to the {location}.\
         |When {Friend} {found} the {Object}, {Hero} felt {mood}.|{Hero} wanted to {action} the {Object}, but {obstacle}.\
         |They counted {number} {animal}s and {number} {item}s {preposition} the {Location}.\
         |Because {obstacle}, {Friend} decided to {action} the {item}.|Nobody knew why the {Animal} was so {mood}.\
         |Then {Friend} {handled} a {color} {item} and went on {activity}.",
    ),
    (
        "ending",
        "In the end, {Hero} gave the {Object} to {Friend}.|That night, the {Animal} slept {preposition} the {Location}.\
         |{Hero} felt {mood} and {moved} home.|After {number} days, {Friend} came back to the {Location}.\
         |From then on, {Hero} always kept the {Object} {preposition} the {location}.",
    ),
    ("dialogue", "User: {question}\nAssistant: {reply}\nUser: Tell me a story.\nAssistant: {opening} {ending}"),
    (
        "fact",
        "A {trait} {job} can {action} {number} {item}s in a day.|The {location} is {weather} in {season}.\
         |Every {season}, the {animal}s return to the {location}.|It is hard to {action} a {item} while {activity}.",
    ),
    (
        "question",
        "Where is the {Object}?|Who {handled} the {Object}?|Can you {action} the {Object}?|Have you seen the {Animal}?\
         |What did you find {preposition} the {Location}?",
    ),
    (
        "reply",
        "I think the {job} took it to the {location}.|Let us look {preposition} the {Location}.\
         |I do not know, because {obstacle}.|Ask the {trait} {job} about the {Object}.|I was {activity} all day.",
    ),
    (
        "obstacle",
        "the {location} was closed|the {Animal} would not move|it was too {weather}|the {job} was {activity}\
         |the {item} was missing|there was no time",
    ),
    (
        "time",
        "One morning|One evening|Last {season}|Early in the {season}|On a {weather} day|Long ago|At noon|Before dawn",
    ),
    ("season", "spring|summer|autumn|winter"),
    ("weather", "cold|warm|windy|rainy|foggy|sunny|stormy|dry"),
    ("job", "baker|sailor|teacher|farmer|doctor|painter|miller|weaver|gardener|carpenter|shepherd|merchant|cook|judge"),
    ("trait", "kind|clever|patient|young|quiet|cheerful|careful|brave|curious|stubborn|generous|famous"),
    ("animal", "cat|dog|horse|rabbit|heron|goat|crow|badger|turtle|sparrow|frog|squirrel|duck|lizard"),
    (
        "item",
        "lantern|basket|map|letter|key|book|kettle|blanket|ladder|bell|coin|drum|rope|mirror|clock|hat|boat|wheel",
    ),
    ("adjective", "small|heavy|broken|wooden|shiny|strange|dusty|tiny|beautiful|round|narrow|new"),
    ("color", "red|blue|green|yellow|white|black|silver|golden|brown|purple"),
    (
        "location",
        "river|market|forest|harbor|mill|bridge|garden|library|tower|meadow|village|orchard|station|lake|barn",
    ),
    ("preposition", "near|behind|beside|beyond|around|past|in front of|far from"),
    ("moved", "walked|ran|hurried|wandered|climbed|returned|traveled|crept"),
    ("found", "found|noticed|discovered|saw|lost|remembered"),
    ("handled", "carried|repaired|painted|cleaned|borrowed|dropped|bought|wrapped|lifted|examined|hid"),
    ("action", "carry|repair|paint|clean|borrow|sell|find|hide|lift|build"),
    (
        "activity",
        "reading|singing|cooking|fishing|sleeping|working|writing a letter|feeding the {animal}s|picking apples",
    ),
    ("adverb", "slowly|quickly|carefully|quietly|proudly|gently|once more|without a word"),
    ("mood", "happy|tired|proud|worried|calm|hungry|surprised|hopeful|lonely"),
    ("number", "two|three|four|five|six|seven|eight|nine|ten|twelve|twenty"),
];

/// Generates the sample. The text is the same on every machine.
pub(crate) fn generate_sample() -> String {
    let mut expander = Expander {
        rules: GRAMMAR.iter().map(|(symbol, alternatives)| (*symbol, alternatives.split('|').collect())).collect(),
        random_stream: BufReader::new(blake3::Hasher::new_derive_key("shapeshift sample").finalize_xof()),
        bindings: Default::default(),
        text: String::new(),
    };
    while expander.text.len() < SAMPLE_BYTES {
        expander.bindings.clear();
        expander.expand_symbol("story");
        expander.text.push('\n');
    }
    expander.text
}

struct Expander {
    rules: HashMap<&'static str, Vec<&'static str>>,
    random_stream: BufReader<blake3::OutputReader>,
    /// The position in `text` of each symbol that expands once for each story.
    bindings: HashMap<&'static str, Range<usize>>,
    text: String,
}

impl Expander {
    fn expand_symbol(&mut self, symbol: &'static str) {
        if let Some(range) = self.bindings.get(symbol) {
            self.text.extend_from_within(range.clone());
            return;
        }
        let mut random_bytes = [0; 2];
        self.random_stream.read_exact(&mut random_bytes).expect("the hash output is unbounded");
        let alternatives = &self.rules[symbol];
        let alternative = alternatives[usize::from(u16::from_le_bytes(random_bytes)) % alternatives.len()];
        let start = self.text.len();
        for (index, part) in alternative.split(['{', '}']).enumerate() {
            if index % 2 == 0 { self.text.push_str(part) } else { self.expand_symbol(part) }
        }
        if symbol.starts_with(char::is_uppercase) {
            self.bindings.insert(symbol, start..self.text.len());
        }
    }
}
