// The night: every job on one timeline.

import {h, legend, svg, withCode} from './dom.js';
import {axis, cells, scaleFrom, stretch} from './timeline.js';
import {count, moment, percent, roughly, sentence, span, when} from './words.js';

export const troubled = job => job.held || job.stalled || job.late > 0;

export const nameOf = job => job.listed || job.name || job.id;

export const linkTo = job => h('a', {href: `#${job.id}`}, nameOf(job));

// urgency is the lower, the more a job needs a look.
export const urgency = job => (troubled(job) ? 0 : !job.ended ? 1 : job.state === 'failed' ? 2 : 3);

// byUrgency has the latest first among the late. Other open jobs keep their places, the oldest first.
export function byUrgency(jobs) {
  const order = (a, b) => (a.ended ? when(b.ended) - when(a.ended) : when(a.submitted) - when(b.submitted));
  return jobs.toSorted((a, b) => urgency(a) - urgency(b) || b.late - a.late || order(a, b));
}

// mention finds a job's id in a message, with the name that may follow it.
const mention = /(?<=\b[Jj]ob )([0-9a-f]{12}(?: \([^)]*\))?)/;

// withJobs splits a message, and puts something else in the place of each job that the page has.
const withJobs = (text, jobs, shown) => text.split(mention).map((part, i) => {
  const job = i % 2 && jobs.find(({id}) => part.startsWith(id));
  return job ? shown(job) : part;
});

export const withLinks = (text, jobs) => withJobs(text, jobs, linkTo).flatMap(part => (typeof part === 'string' ? withCode(part) : part));

// causesOf gives a job's note without its figures, so that jobs with one cause have one text. It has a clause for each site that it waits for.
export function causesOf(job, jobs) {
  const clauses = withJobs(job.note, jobs, nameOf).join('').split('; ').filter((clause, i) => i === 0 || clause.startsWith('site '));
  return [...new Set(clauses.map(clause => clause.replace(/^it (is|waits( most)?) /, '').replace(/ has been dark for .*/, ' is dark').replace(/[,:] .*/, '')))];
}

// byCause gives each cause with those of some jobs that have it.
export function byCause(some, jobs) {
  const pairs = some.flatMap(job => causesOf(job, jobs).map(cause => ({cause, job})));
  return [...Map.groupBy(pairs, pair => pair.cause)].map(([cause, all]) => [cause, all.map(pair => pair.job)]);
}

// standing gives a job's kind, and a few words on it.
export function standing(job, now) {
  const ended = when(job.ended), over = ended - when(job.deadline);
  if (job.state === 'finished') {
    const took = `took ${span(ended - when(job.submitted))}`;
    if (job.stale) return ['outdated', `stale, ${took}`];
    if (job.partial) return ['tardy', `partial, ${took}`];
    if (job.warnings) return ['outdated', `warning, ${took}`];
    return over > 0 ? ['tardy', `${took}, ${span(over)} late`] : ['finished', took];
  }
  if (ended) return [job.state, job.state];
  if (job.stalled) return ['held', 'stalled'];
  if (job.held) return [job.late > 0 ? 'late' : 'held', job.late > 0 ? 'held up, overdue' : 'held up'];
  if (job.late > 0) return ['late', `will be ${roughly(job.late)} late`];
  if (job.expected) return [job.state === 'waiting' ? 'queued' : 'running', `about ${roughly(when(job.expected) - now)} left`];
  return job.done > 0 ? ['running', `${percent(job.done)} done`] : ['queued', 'nothing done yet'];
}

// scaleOf lets neither far deadlines nor wild estimates squeeze the past away.
function scaleOf(jobs, now, seconds) {
  const start = seconds ? now - seconds : Math.min(now - 20, ...jobs.map(job => when(job.submitted)));
  const near = deadline => deadline - now < now - start && deadline;
  const coming = jobs.filter(job => !job.ended).flatMap(job => [when(job.expected), near(when(job.deadline))]).filter(Boolean);
  const ahead = Math.min(Math.max(now, ...coming) - now, 2 * (now - start));
  return scaleFrom(start, (now - start + ahead) * 1.06);
}

function row(job, scale, now, chosen) {
  const [kind, words] = standing(job, now), deadline = when(job.deadline);
  return h('a', {class: `row ${kind}${job === chosen ? ' chosen' : ''}`, href: `#${job.id}`, title: sentence(job.note)}, cells(nameOf(job), [
    stretch(scale, 'now', now, now),
    stretch(scale, 'past', when(job.submitted), when(job.ended) || now),
    job.expected && stretch(scale, 'coming', now, when(job.expected)),
    deadline && (!job.ended || scale.at(deadline) < 100) &&
      h('i', {class: scale.at(deadline) < 100 ? 'deadline' : 'deadline far', style: `left:${scale.at(deadline)}%`, title: `due at ${moment(deadline, now)}`}),
  ], words));
}

// mostRows is about what the panel shows without scrolling.
const mostRows = 18;

// outline draws all the rows again as hairlines, so that the whole night is in sight.
function outline(jobs, scale, now) {
  const line = (job, y) => {
    const bar = (name, from, to) => svg('rect', {class: name, x: scale.at(from), width: Math.max(0.3, scale.at(to) - scale.at(from)), y, height: 1});
    return svg('a', {class: standing(job, now)[0], href: `#${job.id}`}, svg('title', {}, nameOf(job)),
      bar('past', when(job.submitted), when(job.ended) || now), job.expected && bar('coming', now, when(job.expected)));
  };
  return h('div', {class: 'row outline'}, h('b', {}, `All ${count(jobs.length, 'job')}`),
    h('span', {class: 'track'}, svg('svg', {viewBox: `0 0 100 ${jobs.length}`, preserveAspectRatio: 'none', 'aria-hidden': 'true'}, jobs.map(line)),
      h('i', {class: 'now', style: `left:${scale.at(now)}%`})));
}

// causes counts what the open jobs wait for, trouble first. Choosing one finds its jobs.
function causes(jobs, wanted) {
  const all = byCause(jobs.filter(job => !job.ended && job.note), jobs).map(([cause, some]) => ({cause, n: some.length, held: some.some(job => job.held)}));
  return h('p', {class: 'causes'}, all.length > 0 && 'Waiting:', all.sort((a, b) => b.held - a.held || b.n - a.n).map(({cause, n, held}) =>
    h('button', {class: held ? 'held' : 'finished', 'data-cause': cause, 'aria-pressed': String(cause.toLowerCase() === wanted)}, h('b', {}, String(n)), ` ${cause}`)));
}

export function nightView(night, chosen, filter, seconds) {
  const now = when(night.now), wanted = filter.trim().toLowerCase();
  const textOf = job => [nameOf(job), job.id, job.user, job.state, standing(job, now)[1], troubled(job) ? 'at risk' : '', job.warnings ? 'warning' : '', ...causesOf(job, night.jobs)].join(' ');
  const jobs = byUrgency(night.jobs).filter(job => textOf(job).toLowerCase().includes(wanted) && !(seconds && when(job.ended) < now - seconds));
  if (jobs.length === 0) {
    return h('p', {class: 'quiet'}, night.jobs.length ? 'No job matches.' : 'No job has run in the last day. Start one with braid submit.');
  }
  const scale = scaleOf(jobs, now, seconds);
  return [
    causes(night.jobs, wanted),
    h('div', {class: 'rows'}, h('div', {class: 'head'}, axis(scale, now), jobs.length > mostRows && outline(jobs, scale, now)),
      jobs.map(job => row(job, scale, now, chosen)),
      night.omitted > 0 && h('p', {class: 'quiet'}, `braid jobs lists ${count(night.omitted, 'older job')}.`)),
    legend([['queued', 'not begun'], ['running', 'running'], ['coming', 'expected'], ['deadline', 'deadline'], ['late', 'late or failed'], ['held', 'held up'], ['finished', 'finished']]),
  ];
}
