// The top of the page: the night in figures, and what is wrong.

import {h, withCode} from './dom.js';
import {troubled} from './night.js';
import {clock, count, date, sentence, sum, when} from './words.js';

export function summaryView(night) {
  const jobs = test => night.jobs.filter(test).length, waits = job => !job.ended && (job.state === 'waiting' || job.held);
  const lit = night.sites.filter(site => !site.dark), voters = night.seats.filter(seat => seat.votes);
  const atRisk = jobs(troubled), {finished = 0, failed = 0} = night.ended;
  const figure = (n, text, bad) => h('span', {class: bad && 'bad'}, h('b', {}, String(n)), ` ${text}`);
  const outOf = (n, all, text) => figure(`${n}/${all}`, text, n < all);
  return [
    figure(jobs(job => !job.ended && !waits(job)), 'running'), figure(jobs(waits), 'waiting'), figure(atRisk, 'at risk', atRisk > 0),
    figure(finished, 'finished'), figure(failed, 'failed', failed > 0),
    outOf(lit.length, night.sites.length, 'sites'),
    outOf(sum(lit, site => site.up), sum(night.sites, site => site.nodes), 'nodes'),
    outOf(voters.filter(seat => seat.serving).length, voters.length, 'ledger voters'),
    h('span', {class: 'seen'}, `seen from ${night.node} at ${clock(when(night.now))} on ${date(when(night.now))}; all times are UTC`),
  ];
}

// findingsView leaves jobs to the timeline, and folds all but the worst away.
// A site that is cut off cannot judge the ledger or the copies, which may be well at the other sites.
export function findingsView(night, lost) {
  const hidden = night?.isolated ? ['jobs', 'quorum', 'copies'] : ['jobs'];
  const all = (night?.findings ?? []).filter(f => f.level !== 'ok' && !hidden.includes(f.check));
  if ([401, 403].includes(lost?.status)) {
    all.unshift({level: 'failure', text: 'your token is no longer accepted, so what is shown is old', advice: 'ask an administrator for a new one'});
  } else if (lost) {
    all.unshift({level: 'failure', text: `no answer from the node, so what is shown is old (${lost.message})`, advice: 'any other node serves this page too'});
  }
  const lines = all.sort((a, b) => a.level.localeCompare(b.level))
    .map(f => h('p', {class: f.level}, h('b', {}, sentence(f.text)), ' ', withCode(sentence(f.advice))));
  return [lines.slice(0, 3), lines.length > 3 && h('details', {}, h('summary', {}, count(lines.length - 3, 'more finding')), lines.slice(3))];
}
