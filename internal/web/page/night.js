// The night: every job on one timeline.

import {h, legend} from './dom.js';
import {clock, count, percent, sentence, span, when} from './words.js';

export const troubled = job => job.held || job.late > 0;

export const nameOf = job => job.name || job.id;

// byUrgency keeps the newest first among equals.
export function byUrgency(jobs) {
  const urgency = job => (troubled(job) ? 0 : !job.ended ? 1 : job.state === 'failed' ? 2 : 3);
  return jobs.toSorted((a, b) => urgency(a) - urgency(b));
}

// standing gives a job's kind, and a few words on it.
export function standing(job, now) {
  const ended = when(job.ended), over = ended - when(job.deadline);
  if (job.state === 'finished') {
    const took = `took ${span(ended - when(job.submitted))}`;
    return over > 0 ? ['tardy', `${took}, ${span(over)} late`] : ['finished', took];
  }
  if (ended) return [job.state, job.state];
  if (job.held) return [job.late > 0 ? 'late' : 'held', job.late > 0 ? 'held up, overdue' : 'held up'];
  if (job.late > 0) return ['late', `will be ${span(job.late)} late`];
  return ['running', job.expected ? `about ${span(Math.max(1, when(job.expected) - now)).replace(/\.\d/, '')} left` : job.done > 0 ? `${percent(job.done)} done` : job.state];
}

// scaleOf lets neither far deadlines nor wild estimates squeeze the past away.
function scaleOf(jobs, now, seconds) {
  const start = seconds ? now - seconds : Math.min(now - 20, ...jobs.map(job => when(job.submitted)));
  const coming = jobs.filter(job => !job.ended).flatMap(job => [when(job.expected), when(job.deadline)]).filter(Boolean);
  const ahead = Math.min(Math.max(now, ...coming) - now, 2 * (now - start));
  const length = (now - start + ahead) * 1.06;
  return {start, length, at: time => Math.max(0, Math.min(100, 100 * (time - start) / length))};
}

function axis(scale, now) {
  const step = [5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 14400].find(s => scale.length / s <= 6) ?? 86400;
  const ticks = [h('b', {style: `left:${scale.at(now)}%`}, 'now')];
  for (let t = Math.ceil(scale.start / step) * step; scale.at(t) < 97; t += step) {
    if (Math.abs(scale.at(t) - scale.at(now)) > 11) ticks.push(h('span', {style: `left:${scale.at(t)}%`}, clock(t, step < 60)));
  }
  return h('div', {class: 'row axis'}, h('span', {}), h('span', {class: 'track'}, ticks), h('span', {}));
}

function row(job, scale, now, chosen) {
  const [kind, words] = standing(job, now), deadline = when(job.deadline);
  const stretch = (name, from, to) => h('i', {class: name, style: `left:${scale.at(from)}%;width:${scale.at(to) - scale.at(from)}%`});
  return h('a', {class: `row ${kind}${job === chosen ? ' chosen' : ''}`, href: `#${job.id}`, title: sentence(job.note)},
    h('span', {class: 'name'}, nameOf(job)),
    h('span', {class: 'track'},
      stretch('now', now, now),
      stretch('past', when(job.submitted), when(job.ended) || now),
      job.expected && stretch('coming', now, when(job.expected)),
      deadline && (!job.ended || scale.at(deadline) < 100) &&
        h('i', {class: scale.at(deadline) < 100 ? 'deadline' : 'deadline far', style: `left:${scale.at(deadline)}%`, title: `due at ${clock(deadline)}`})),
    h('span', {class: 'words'}, words));
}

export function nightView(night, chosen, filter, seconds) {
  const now = when(night.now), wanted = filter.trim().toLowerCase();
  const jobs = night.jobs.filter(job => [job.name, job.id, job.user, job.state].join(' ').toLowerCase().includes(wanted) &&
    !(seconds && when(job.ended) < now - seconds));
  if (jobs.length === 0) {
    return h('p', {class: 'quiet'}, night.jobs.length ? 'No job matches.' : 'No job has run in the last day. Start one with braid submit.');
  }
  const scale = scaleOf(jobs, now, seconds);
  return [
    h('div', {class: 'rows'}, axis(scale, now), byUrgency(jobs).map(job => row(job, scale, now, chosen)),
      night.omitted > 0 && h('p', {class: 'quiet'}, `braid jobs lists ${count(night.omitted, 'older job')}.`)),
    legend([['running', 'running'], ['coming', 'expected'], ['deadline', 'deadline'], ['late', 'late or failed'], ['held', 'held up'], ['finished', 'finished']]),
  ];
}
