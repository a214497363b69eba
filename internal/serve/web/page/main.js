// Keeps the page up to date while it is visible. A hidden page asks nothing,
// and then neither does the node.

import {show} from './dom.js';
import {forecastView} from './forecast.js';
import {jobView, noJobView} from './job.js';
import {mapView} from './map.js';
import {byUrgency, nameOf, nightView, urgency} from './night.js';
import {findingsView, summaryView} from './summary.js';
import {staleView, tablesView} from './tables.js';

// How often each thing is asked for, in milliseconds. A node shares the night and a job's stages among all
// pages, but works the rest out for each user, and that may take the planner.
const every = {night: 1500, openStatus: 4000, endedStatus: 30000, tables: 15000, made: 15000, stale: 60000};

const element = id => document.getElementById(id);
const state = {night: null, lost: null, run: null, status: null, tables: null, made: null, stale: null, pointed: null, featured: ''};

async function get(path) {
  // A page's own address may carry a password, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {signal: AbortSignal.timeout(30000)});
  if (!response.ok) throw Object.assign(new Error(`${response.status} ${(await response.text()).slice(0, 200).trim()}`), {status: response.status});
  return response.json();
}

// chosen is the job in the address, or else the one that the page features. Jobs come newest first, so a name gives its newest.
function chosen() {
  const wanted = location.hash.slice(1) || state.featured, jobs = state.night?.jobs ?? [];
  return jobs.find(job => job.id === wanted) ?? jobs.find(job => encodeURI(nameOf(job)) === wanted);
}

// feature keeps to one job until another needs a look more. Among 200, the first
// changes faster than its stages can be fetched.
function feature(jobs) {
  const first = byUrgency(jobs)[0], old = jobs.find(job => job.id === state.featured);
  if (!old || old.ended || urgency(first) < urgency(old)) state.featured = first?.id;
}

async function loadNight() {
  const first = !state.night;
  try {
    const night = await get('night.json');
    for (const list of ['jobs', 'links', 'seats']) night[list] ??= [];
    Object.assign(state, {night, lost: null});
    feature(night.jobs);
  } catch (error) {
    state.lost = error;
  }
  draw();
  if (first && state.night && location.hash) revealJob();
}

// known is the last answer of one kind, if it is about this job.
const known = (kind, job) => (state[kind]?.id === job.id ? state[kind] : null);

// loadOfJob keeps an answer for as many milliseconds as goodFor gives, unless the job has ended or started again meanwhile.
async function loadOfJob(kind, path, goodFor) {
  const job = chosen(), old = job && known(kind, job);
  if (!job || (old && !old.error && old.ended === job.ended && performance.now() - old.at < goodFor(job))) return;
  const answer = await get(`${path}?id=${job.id}`).catch(error => ({...old, error: error.message}));
  if (chosen()?.id === job.id) state[kind] = {...answer, id: job.id, ended: job.ended, at: performance.now()};
  drawJob();
}

const loadRun = () => loadOfJob('run', 'job.json', job => (job.ended ? Infinity : 0));
const loadStatus = () => loadOfJob('status', 'status.json', job => (job.ended ? every.endedStatus : every.openStatus));

async function loadList(name) {
  state[name] = await get(`${name}.json`).then(list => ({list}), error => ({list: state[name]?.list, error: error.message}));
  draw();
}

function draw() {
  const {night} = state;
  document.body.classList.toggle('lost', Boolean(state.lost));
  show('findings', findingsView(night, state.lost));
  if (!night) return;
  const stale = new Map(state.stale?.list?.map(job => [job.id, job.stale_input]));
  for (const job of night.jobs) job.stale = stale.get(job.id);
  document.body.classList.toggle('isolated', night.isolated);
  show('summary', summaryView(night));
  show('forecast', forecastView(night));
  show('night', nightView(night, chosen(), element('filter').value, Number(element('span').value)));
  show('map', mapView(night));
  show('tables', tablesView(night, state.tables, state.made));
  show('stale', staleView(night, state.stale));
  drawJob();
}

function drawJob() {
  const job = chosen();
  show('job', job ? jobView(state.night, job, known('run', job), known('status', job), state.pointed) : noJobView(location.hash.slice(1)));
}

// revealJob scrolls to the job if its first lines are out of sight, as they are on a phone.
function revealJob() {
  const {top} = element('job').getBoundingClientRect();
  if (top < 0 || top > innerHeight - 150) element('job').scrollIntoView();
}

// repeat waits for the page to be visible, so that one which comes back is brought up to date at once.
async function repeat(load, pause) {
  for (;;) {
    if (document.hidden) await new Promise(resolve => document.addEventListener('visibilitychange', resolve, {once: true}));
    await load();
    await new Promise(resolve => setTimeout(resolve, pause));
  }
}

for (const id of ['filter', 'span']) {
  element(id).value = sessionStorage.getItem(id) ?? element(id).value;
  element(id).addEventListener('input', () => {
    sessionStorage.setItem(id, element(id).value);
    draw();
  });
}
element('night').addEventListener('click', ({target}) => {
  const cause = target.closest('[data-cause]')?.dataset.cause, filter = element('filter');
  if (!cause) return;
  filter.value = filter.value === cause ? '' : cause;
  filter.dispatchEvent(new Event('input'));
});
element('job').addEventListener('pointerover', ({target}) => {
  const pointed = target.closest('[data-bar]')?.dataset;
  if (!pointed) return;
  state.pointed = {stage: Number(pointed.stage), bar: Number(pointed.bar)};
  drawJob();
});
// A link to the job that is chosen already changes no address.
addEventListener('click', ({target}) => target.closest('a')?.getAttribute('href') === location.hash && revealJob());
addEventListener('hashchange', () => {
  state.pointed = null;
  draw();
  if (location.hash) revealJob();
  loadRun();
  loadStatus();
});

await loadNight();
for (const load of [loadNight, loadRun, loadStatus]) repeat(load, every.night);
for (const name of ['tables', 'made', 'stale']) repeat(() => loadList(name), every[name]);
