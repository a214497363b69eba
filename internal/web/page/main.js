// Keeps the page up to date while it is visible. A hidden page asks nothing,
// and then neither does the node.

import {h, show} from './dom.js';
import {jobView} from './job.js';
import {mapView} from './map.js';
import {byUrgency, nightView, troubled, urgency} from './night.js';
import {clock, count, sentence, sum, when} from './words.js';

const every = 1500;
const element = id => document.getElementById(id);
const state = {night: null, lost: '', run: null, pointed: null, featured: ''};

async function get(path) {
  // A page's own address may carry a password, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {signal: AbortSignal.timeout(15000)});
  if (!response.ok) throw new Error(`${response.status} ${(await response.text()).slice(0, 200)}`);
  return response.json();
}

// chosen is the job in the address, or else the one that the page features.
const chosen = () => state.night.jobs.find(job => job.id === (location.hash.slice(1) || state.featured));

// feature keeps to one job until another needs a look more. Among 200, the first
// changes faster than its stages can be fetched.
function feature(jobs) {
  const first = byUrgency(jobs)[0], old = jobs.find(job => job.id === state.featured);
  if (!old || old.ended || urgency(first) < urgency(old)) state.featured = first?.id;
}

async function loadNight() {
  try {
    const night = await get('night.json');
    for (const list of ['jobs', 'links', 'seats']) night[list] ??= [];
    Object.assign(state, {night, lost: ''});
    feature(night.jobs);
  } catch (error) {
    state.lost = error.message;
  }
  draw();
}

async function loadRun() {
  const job = state.night && chosen();
  if (!job || (job.ended && state.run?.id === job.id && state.run.ended === job.ended)) return;
  let run;
  try {
    run = {...await get(`job.json?id=${job.id}`), ended: job.ended};
  } catch (error) {
    run = {...(state.run?.id === job.id && state.run), ended: undefined, error: error.message};
  }
  if (chosen()?.id === job.id) state.run = {...run, id: job.id};
  drawJob();
}

function summary(night) {
  const jobs = kind => night.jobs.filter(job => job.state === kind).length;
  const lit = night.sites.filter(site => !site.dark), voters = night.seats.filter(seat => seat.votes);
  const atRisk = night.jobs.filter(troubled).length;
  const figure = (n, text, bad) => h('span', {class: bad && 'bad'}, h('b', {}, String(n)), ` ${text}`);
  const outOf = (n, all, text) => figure(`${n}/${all}`, text, n < all);
  return [
    figure(jobs('running') + jobs('waiting'), 'open'), figure(atRisk, 'at risk', atRisk > 0),
    figure(jobs('finished'), 'finished'), figure(jobs('failed'), 'failed', jobs('failed') > 0),
    outOf(lit.length, night.sites.length, 'sites'),
    outOf(sum(lit, site => site.up), sum(night.sites, site => site.up + (site.absent?.length ?? 0)), 'nodes'),
    outOf(voters.filter(seat => seat.serving).length, voters.length, 'ledger voters'),
    h('span', {class: 'seen'}, `seen from ${night.node} at ${clock(when(night.now))}`),
  ];
}

const withCode = text => text.split('`').map((part, i) => (i % 2 ? h('code', {}, part) : part));

// findings leaves jobs to the timeline, and folds all but the worst away.
function findings(night) {
  const all = (night?.findings ?? []).filter(f => f.level !== 'ok' && f.check !== 'jobs');
  if (state.lost) {
    all.unshift({level: 'failure', text: `no answer from the node, so what is shown is old (${state.lost})`, advice: 'any other node serves this page too'});
  }
  const lines = all.sort((a, b) => a.level.localeCompare(b.level))
    .map(f => h('p', {class: f.level}, h('b', {}, sentence(f.text)), ' ', withCode(sentence(f.advice))));
  return [lines.slice(0, 3), lines.length > 3 && h('details', {}, h('summary', {}, count(lines.length - 3, 'more finding')), lines.slice(3))];
}

function draw() {
  const {night} = state;
  document.body.classList.toggle('stale', Boolean(state.lost));
  show('findings', findings(night));
  if (!night) return;
  show('summary', summary(night));
  show('night', nightView(night, chosen(), element('filter').value, Number(element('span').value)));
  show('map', mapView(night));
  drawJob();
}

function drawJob() {
  const job = chosen();
  show('job', jobView(state.night, job, state.run?.id === job?.id ? state.run : null, state.pointed));
}

async function repeat(load) {
  for (;;) {
    if (!document.hidden) await load();
    await new Promise(resolve => setTimeout(resolve, every));
  }
}

element('filter').addEventListener('input', draw);
element('span').addEventListener('change', draw);
element('night').addEventListener('click', ({target}) => {
  const cause = target.closest('[data-cause]')?.dataset.cause, filter = element('filter');
  if (!cause) return;
  filter.value = filter.value === cause ? '' : cause;
  draw();
});
element('job').addEventListener('pointerover', ({target}) => {
  const pointed = target.closest('[data-bar]')?.dataset;
  if (!pointed) return;
  state.pointed = {stage: Number(pointed.stage), bar: Number(pointed.bar)};
  drawJob();
});
addEventListener('hashchange', () => {
  state.pointed = null;
  draw();
  loadRun();
});

await loadNight();
repeat(loadNight);
repeat(loadRun);
