// The sites and links. Sites stand in a ring, since braid knows no geography.

import {h, legend, meter, svg, table} from './dom.js';
import {bytes, colourOf, count, percent, rate, span, sum} from './words.js';

const width = 600, height = 360;

const use = link => (link.rate ? Math.min(1, link.flow / link.rate) : 0);

// wait is the seconds that a link needs for its backlog.
const wait = link => (link.rate ? link.backlog / link.rate : 0);

function positions(sites) {
  return new Map(sites.map((site, i) => {
    const angle = 2 * Math.PI * i / sites.length - Math.PI / 2;
    return [site.name, {x: width / 2 + 165 * Math.cos(angle), y: height / 2 + 6 + 138 * Math.sin(angle)}];
  }));
}

// kindOf marks as slowest the links that will be the last to finish.
function kindOf(link, longest) {
  if (link.down) return 'down';
  if (use(link) <= 0.03) return 'idle';
  return wait(link) > Math.max(3, 0.9 * longest) ? 'slowest' : 'flowing';
}

function describe(link) {
  const ends = `${link.from} to ${link.to}`;
  if (link.down) return `${ends}: down`;
  return `${ends}: carries ${rate(link.flow)} of ${link.rate ? rate(link.rate) : 'a rate not yet measured'}; ` +
    `${bytes(link.backlog)} to go; round trip ${Math.round(1000 * link.rtt)} ms`;
}

// arc bends to its right, so that a pair's two directions lie apart.
function arc(link, places, fastest, kind) {
  const a = places.get(link.from), b = places.get(link.to), length = Math.hypot(b.x - a.x, b.y - a.y);
  const bend = {x: (a.x + b.x) / 2 - 12 * (b.y - a.y) / length, y: (a.y + b.y) / 2 + 12 * (b.x - a.x) / length};
  const d = `M${a.x} ${a.y}Q${bend.x} ${bend.y} ${b.x} ${b.y}`, thick = 1.2 + 4.3 * Math.sqrt(link.rate / fastest);
  return svg('g', {class: `link ${kind}`}, svg('title', {}, describe(link)),
    svg('path', {class: 'pipe', d, 'stroke-width': kind === 'down' ? 1 : thick}),
    (kind === 'flowing' || kind === 'slowest') &&
      svg('path', {class: 'flow', d, 'stroke-width': kind === 'slowest' ? Math.max(4, thick) : thick, 'stroke-opacity': kind === 'slowest' ? 1 : 0.15 + 0.5 * use(link)}));
}

function siteMark(night, site, {x, y}) {
  const down = site.absent ?? [], r = 12, busy = site.dark ? 0 : site.busy / site.slots || 0;
  const note = site.dark ? 'dark' : down.length ? `${down.length} of ${site.up + down.length} down` : `${count(site.up, 'node')}, ${percent(busy)} busy`;
  // Labels lie outside the ring, clear of the links.
  const side = Math.abs(x - width / 2) > 90 ? Math.sign(x - width / 2) : 0;
  const label = {x: side * (r + 6), 'text-anchor': ['end', 'middle', 'start'][side + 1]}, top = side ? -2 : y < height / 2 ? -r - 19 : r + 15;
  return svg('g', {class: site.dark ? 'site dark' : 'site', transform: `translate(${x} ${y})`},
    svg('title', {}, site.dark ? `${site.name} does not answer` :
      `${site.name}: led by ${site.lead}; ${site.busy} of ${site.slots} slots busy${down.length ? `; down: ${down.join(', ')}` : ''}`),
    svg('circle', {r, fill: colourOf(night, site.name)}),
    site.dark && svg('text', {class: 'cross', y: 4, 'text-anchor': 'middle'}, '✕'),
    svg('text', {class: 'name', ...label, y: top}, site.name),
    svg('text', {class: site.dark || down.length ? 'bad' : 'note', ...label, y: top + 14}, note));
}

function busiest(links) {
  const busy = links.filter(link => wait(link) > 0.5 || use(link) > 0.03).sort((a, b) => wait(b) - wait(a) || b.flow - a.flow);
  if (busy.length === 0) return h('p', {class: 'quiet'}, 'No link has much to carry.');
  return table(['Longest backlogs', 'Rate', 'In use', 'To carry'], busy.slice(0, 4).map(link => [
    `${link.from} → ${link.to}`, link.rate ? rate(link.rate) : 'not measured', [meter(use(link)), percent(use(link))],
    `${bytes(link.backlog)}, ${span(wait(link))}`,
  ]));
}

export function mapView(night) {
  const {sites, links} = night, places = positions(sites);
  const fastest = Math.max(1, ...links.map(link => link.rate)), longest = Math.max(0, ...links.map(wait));
  const layers = ['down', 'idle', 'flowing', 'slowest'].map(kind =>
    links.filter(link => kindOf(link, longest) === kind).map(link => arc(link, places, fastest, kind)));
  return [
    h('div', {class: 'title'}, h('h2', {}, 'Sites and links'),
      h('span', {class: 'quiet'}, `${rate(sum(links, link => link.flow))} flowing, ${bytes(sum(links, link => link.backlog))} to carry`)),
    svg('svg', {viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'The sites and their links'},
      layers, sites.map(site => siteMark(night, site, places.get(site.name)))),
    h('div', {class: 'busiest'}, busiest(links)),
    legend([['idle', 'idle'], ['running', 'in use'], ['held', 'last to finish'], ['down', 'down'], ['none', 'Wider is faster. Point at a link.']]),
  ];
}
