"""SQL macros that write text such as people and servers write: Zipfian words in templates.

Each macro is a function of a number, so the same page, client or person reads the same in every table and at every site.
They build on the macros of freight.py.
"""

STEMS = """home new shop best news free book game car food world city music water house school work life day night light star green blue
black white red gold silver market price sale order cart gift card phone photo video film sport foot ball team club live play learn
health care baby child family dog cat horse bird fish garden tree flower wood stone river lake sea sun moon rain snow wind fire
coffee tea wine beer bread cake cheese rice apple orange lemon chicken kitchen table chair bed lamp door window wall floor roof bath
shoe shirt dress coat hat bag watch ring glass paper print paint craft tool drill steel power cable screen camera radio drive cloud
data code mail link page search help guide review plan map road train flight hotel beach island mountain park camp bike boat travel
ticket bank loan tax money trade job office law court vote state county north south east west spring summer winter autumn week year
small large long short fast slow cheap smart easy fresh clean open local daily modern classic simple natural electric digital mobile
repair rent build cook run walk swim dance read write draw grow buy sell find save share make fit test study teach start change
history science nature energy weather forecast recipe dinner lunch party wedding holiday museum theatre concert guitar piano
doctor dentist clinic pharmacy insurance mortgage pension salary contract invoice account service support delivery return""".split()
ENDINGS = ["", "s", "er", "ing", "ed", "ly", "land", "line", "way", "side", *STEMS]
GIVEN = """maria james wei anna mohammed john sofia david fatima luis elena michael yuki sarah ahmed laura daniel priya carlos emma peter
olga thomas aisha jose julia robert mei ivan grace paul nadia kenji hannah omar lucia martin amara george ingrid rahul chloe pedro
zeynep samuel marta kofi alice andrei leila hugo noor felix rosa tariq clara oscar mina victor freya""".split()
FAMILY = """smith wang garcia kim singh miller silva ali nguyen brown muller lopez chen johnson ivanov sato khan rossi martin kowalski
williams santos patel jones yilmaz hansen okafor dubois novak taylor cohen tanaka murphy costa berg wilson diaz mensah clark weber""".split()

PATHS = ["/{0}/{1}-{2}-{3}", "/products/{4}/{1}-{2}", "/search?q={1}+{2}&page={5}", "/static/img/{0}/{1}_{2}_{4}.jpg", "/api/v2/{0}/{4}?fields={1},{2}",
         "/blog/2026/{5:02}/{1}-{2}-and-{3}.html", "/{0}/{1}?utm_source=newsletter&utm_medium=email&utm_campaign={2}_{3}", "/forum/t/{1}-{2}-{3}/{4}"]
AGENTS = [
    "Mozilla/5.0 (Linux; Android {3}; SM-A{4}) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/{0}.0.{1}.{2} Mobile Safari/537.36",
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/{0}.0.{1}.{2} Safari/537.36",
    "Mozilla/5.0 (iPhone; CPU iPhone OS {3}_{5} like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/{3}.{5} Mobile/15E148 Safari/604.1",
    "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/{0}.0.{1}.{2} Safari/537.36",
    "Mozilla/5.0 (X11; Linux x86_64; rv:{0}.0) Gecko/20100101 Firefox/{0}.0",
    "okhttp/4.{3}.{5}",
    "Mozilla/5.0 (compatible; PageBot/{5}.1; +https://crawler.example/about)",
]
LINES = [
    "cache miss for {0}, fetched from origin in {3} ms",
    "accepted connection from {1} port {4}",
    "upstream timed out after {3} ms while reading the response header, client: {1}, request: GET {0}",
    "delivered message to <{2}> in {3} ms, status=sent (250 2.0.0 OK)",
    "slow query ({3} ms): SELECT * FROM {5} WHERE {6}_id = {4} ORDER BY created_at DESC",
    "rate limit exceeded for {1} in zone {5}, {3} requests over",
    "password check failed for {2} from {1}",
    "KeyError: {6} in render_{5} (app/views/{5}.py, line {3})",
    "worker {4} exited on signal 9 after {3} requests; starting another",
]


def nth(values, index):
    return f"{values}[1 + {index}]"


def popular(values, n, salt):
    return nth(values, f"zipf({n}, {salt}, {len(values)})")


MACROS = f"""
    CREATE MACRO spell(rank) AS {nth(STEMS, f'rank % {len(STEMS)}')} || {nth(ENDINGS, f'rank // {len(STEMS)}')};
    CREATE MACRO word(n, salt) AS spell(zipf(n, salt, 40000));
    CREATE MACRO capital(s) AS upper(s[1]) || s[2:];
    CREATE MACRO phrase(n) AS concat_ws(' ', word(n, 101), word(n, 102), if(u(n, 103) < .6, word(n, 104), NULL), if(u(n, 103) < .25, word(n, 105), NULL));
    CREATE MACRO domain_of(n) AS word(n, 106) || word(n, 107) || {popular(['.com', '.org', '.net', '.de', '.co.uk', '.io', '.com.br'], 'n', 108)};
    CREATE MACRO tenant_of(page) AS zipf(page, 109, 4000);
    CREATE MACRO url_of(page) AS 'https://www.' || domain_of(tenant_of(page)) || format({popular(PATHS, 'page', 110)},
        spell(zipf(page, 111, 60)), word(page, 112), word(page, 113), word(page, 114), 1000 + zipf(page, 115, 900000), 1 + zipf(page, 116, 12));
    CREATE MACRO network_of(n) AS zipf(n, 117, 20000);
    CREATE MACRO ip_of(n) AS concat_ws('.', 11 + pick(network_of(n), 118, 200), pick(network_of(n), 119, 256), pick(n, 120, 256), 1 + pick(n, 121, 254));
    CREATE MACRO release_of(n) AS zipf(n, 122, 30);
    CREATE MACRO agent_of(n) AS format({popular(AGENTS, 'n', 123)}, 150 - release_of(n), 7700 - 53 * release_of(n),
        40 + 17 * zipf(n, 124, 8), 18 - zipf(n, 125, 8), 105 + 10 * zipf(n, 126, 60), zipf(n, 127, 7));
    CREATE MACRO given_of(n) AS {popular(GIVEN, 'n', 128)};
    CREATE MACRO family_of(n) AS if(u(n, 129) < .4, {popular(FAMILY, 'n', 130)},
        word(n, 131) || {popular(['son', 'man', 'ton', 'ley', 'ford', 'berg', 'ski'], 'n', 132)});
    CREATE MACRO name_of(n) AS capital(given_of(n)) || ' ' || capital(family_of(n));
    CREATE MACRO email_of(n) AS given_of(n) || {popular(['.', '', '_'], 'n', 133)} || family_of(n) || pick(n, 134, 10000) || '@' || domain_of(zipf(n, 135, 300) + 5000);
    CREATE MACRO town_of(n) AS zipf(n, 136, 6000);
    CREATE MACRO address_of(n) AS format('{{}} {{}} {{}}, {{:05}} {{}}{{}}', 1 + zipf(n, 137, 900), capital(word(n, 138)),
        {popular(['Street', 'Road', 'Avenue', 'Lane', 'Drive', 'Close', 'Square'], 'n', 139)}, pick(town_of(n), 140, 99000) + pick(n, 141, 8),
        capital(spell(town_of(n))), {popular(['ton', 'ville', 'field', 'bury', 'port', ' Springs'], 'town_of(n)', 142)});
    CREATE MACRO line_of(n, page, person) AS format({popular(LINES, 'n', 143)},
        url_of(page), ip_of(person), email_of(person), 1 + zipf(n, 144, 3000), 32768 + pick(n, 145, 28000), spell(zipf(n, 146, 80)), word(n, 147));"""
