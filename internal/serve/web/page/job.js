// One job: what it waits for, where its time went, and where each range of its keys is reduced.

import {h, meter, table, withCode} from './dom.js';
import {historyView, longestWait} from './history.js';
import {nameOf, standing, withLinks} from './night.js';
import {bytes, colourOf, count, moment, percent, roughly, sentence, sum, when} from './words.js';

function output(job, run, status) {
  if (job.dropped) return ` It has no output${status?.job?.reason ? ` (${status.job.reason})` : ''}.`;
  return run?.sites && ` Its output is ${count(run.rows, 'row')}, or ${bytes(run.bytes)}.`; // a run that is withheld has no sites
}

function verdict(job, run, status, jobs) {
  if (job.state === 'finished') return [job.warnings ? 'Finished, with a warning.' : 'Finished.', output(job, run, status), longestWait(status)];
  return withLinks(sentence(job.note) || `It was ${job.state}.`, jobs);
}

// remedies puts each on a line, as `braid status` does.
function remedies(job, status) {
  return h('ul', {class: 'remedies'}, job.held && status?.remedy?.split('; ').map(text => h('li', {}, withCode(sentence(text)))));
}

function facts(job, now) {
  return [
    `submitted by ${job.user} at ${moment(when(job.submitted), now)}`,
    job.expected && `expected at ${moment(when(job.expected), now)}`,
    job.deadline && `${job.ended ? 'was ' : ''}due at ${moment(when(job.deadline), now)}`,
    job.driver && `driven from ${job.driver}`, `id ${job.id}`,
  ].filter(Boolean).join(' · ');
}

function reuse(status) {
  const sides = (status?.stages ?? []).flatMap(stage => stage.reuse ?? []).filter(side => side.slices > 0);
  return h('div', {class: 'reuse'}, sides.map(side =>
    h('p', {}, meter(side.reused_bytes / side.input_bytes), `${percent(side.reused_bytes / side.input_bytes)} of its input from ${side.table} was shuffled ahead of time.`)));
}

function describeBar(stage, bar, sites) {
  const keys = bar.from && bar.before ? `Keys from ${bar.from} up to ${bar.before}` :
    bar.from ? `Keys from ${bar.from} on` : bar.before ? `Keys below ${bar.before}` : 'All keys';
  const head = `${keys} (${bytes(bar.bytes)})`, reducer = sites[bar.reducer];
  if (stage.stopped && !bar.done) return `${head} had not been reduced when the job ended.`;
  if (!reducer) return `${head} have no reducer yet.`;
  if (!bar.bound) return `${head} are matched to ${reducer} for now, and may still move.`;
  return [
    `${head} ${bar.done ? 'were' : 'are being'} reduced at ${reducer}`, bar.why >= 0 && `, since ${stage.whys[bar.why].text}`, '.',
    bar.first >= 0 && bar.first !== bar.reducer && ` They were first matched to ${sites[bar.first]}.`,
    bar.copy >= 0 && ` The second copy is at ${sites[bar.copy]}.`,
  ].filter(Boolean).join('');
}

// strip has a bar for each group: its height is its bytes, and its colour its reducer.
function strip(stage, number, sites, colour, pointed) {
  const {bars} = stage, at = pointed?.stage === number && bars[pointed.bar] ? pointed.bar : bars.findIndex(bar => bar.bytes === stage.largest);
  const column = (bar, i) => h('span', {class: i === at && 'pointed', 'data-stage': number, 'data-bar': i},
    h('i', {class: bar.done ? 'done' : bar.bound ? 'bound' : 'offered', style: `height:${Math.max(4, 100 * bar.bytes / stage.largest)}%;--site:${colour(bar.reducer)}`}),
    h('u', {style: bar.first >= 0 && bar.reducer >= 0 && bar.first !== bar.reducer && `background:${colour(bar.first)}`}));
  return h('div', {},
    h('h4', {}, 'Where each group (a range of keys) is reduced', stage.stride > 1 && `: the largest of every ${stage.stride}`),
    h('div', {class: bars.length > 100 ? 'strip dense' : 'strip'}, bars.map(column)),
    h('p', {class: 'legend'}, h('span', {}, h('i', {class: 'done'}), 'reduced'), h('span', {}, h('i', {class: 'bound'}), stage.stopped ? 'begun' : 'under way'),
      h('span', {}, h('i', {class: 'offered'}), stage.stopped ? 'not begun' : 'may still move'), h('span', {}, h('i', {class: 'first'}), 'moved from that site'),
      h('span', {}, 'Colour is the site, and height the bytes. Point at one.')),
    h('p', {class: 'range'}, describeBar(stage, bars[at], sites)));
}

function skew(stage, sites) {
  const all = sum(stage.shares, share => share.reduces), most = Math.max(...stage.shares.map(share => share.reduces));
  const times = stage.largest / Math.max(1, stage.median), busiest = sites[stage.shares.findIndex(share => share.reduces === most)];
  return h('div', {}, h('h4', {}, 'Skew'), h('p', {class: times > 4 && 'bad'},
    `The largest group has ${times.toFixed(1)} times the bytes of the median`,
    all > 0 ? `, and the busiest site, ${busiest}, reduces ${percent(most / all)}.` : '.'));
}

function reasons(stage) {
  const whys = (stage.whys ?? []).toSorted((a, b) => b.groups - a.groups);
  return whys.length > 0 && h('div', {}, h('h4', {}, 'Why that site'), whys.map(why => h('p', {}, `${count(why.groups, 'group')}: ${why.text}`)));
}

function moves(stage) {
  return h('div', {}, h('h4', {}, 'What moved, and when', stage.moved > 0 && ` (${count(stage.moved, 'group')} to another site)`),
    stage.moves ?
      h('div', {class: 'moves'}, stage.moves.map(m => h('p', {}, h('b', {}, `After ${roughly(m.after)}: ${m.from === m.to ? `a new route to ${m.to}` : `${m.from} → ${m.to}`}`), `, ${count(m.groups, 'group')}: ${m.why}`))) :
      h('p', {class: 'quiet'}, stage.stopped ? 'Nothing was sent elsewhere.' : stage.moved ? 'None of them has been sent yet.' : 'Nothing has left its first match.'));
}

function shares(stage, sites, colour) {
  const most = Math.max(1, ...stage.shares.map(share => share.reduces));
  return table(['Site', 'Mapped', 'Holds', 'Reduces'], stage.shares.map((share, i) => [
    [h('i', {class: 'dot', style: `background:${colour(i)}`}), sites[i]],
    share.batches ? percent(share.mapped / share.batches) : '–',
    share.holds ? bytes(share.holds) : '–',
    [meter(share.reduces / most, `background:${colour(i)}`), share.groups ? bytes(share.reduces) : '–'],
  ]));
}

function stageView(stage, number, sites, colour, pointed) {
  const begun = stage.groups > 0 || stage.shares.some(share => share.batches > 0), lone = stage.groups === 1;
  const progress = stage.groups ? `${stage.done} of ${count(stage.groups, 'group')} done` : !begun ? 'not begun' : stage.stopped ? 'stopped while mapping' : 'mapping';
  return h('article', {},
    h('h3', {}, `Stage ${number + 1}: ${stage.title}`, h('span', {class: 'quiet'}, progress)),
    lone && h('p', {}, describeBar(stage, stage.bars[0], sites)),
    begun && !lone && h('div', {class: 'stage'}, h('div', {}, shares(stage, sites, colour)),
      stage.groups ?
        [strip(stage, number, sites, colour, pointed), h('div', {class: 'notes'}, moves(stage), reasons(stage), skew(stage, sites))] :
        !stage.stopped && h('p', {class: 'quiet'}, 'Keys are cut into groups once the map has shown how they lie.')));
}

export function noJobView(wanted) {
  return h('p', {class: 'quiet'}, wanted ?
    [`No job on this page has the id or name ${wanted}. `, withCode('`braid status` also finds older ones.')] :
    'Choose a job on the timeline to see where its time went.');
}

export function jobView(night, job, run, status, pointed) {
  const stale = status?.job?.stale_input || job.stale;
  const [kind, words] = standing(job, when(night.now)), colour = i => colourOf(night, run.sites[i]);
  return [
    h('div', {class: 'title'}, h('h2', {}, nameOf(job), h('span', {class: `badge ${kind}`}, words)), h('span', {class: 'quiet'}, facts(job, when(night.now)))),
    h('p', {class: `verdict ${kind}`}, verdict(job, run, status, night.jobs)),
    h('div', {class: 'warnings'}, job.warnings?.map(text => h('p', {class: 'owed'}, 'Warning: ', withLinks(`${text}.`, night.jobs)))),
    remedies(job, status),
    h('p', {class: 'owed'}, stale && !job.dropped && `Its output is stale: ${stale} has gained or lost rows since the job read it.`),
    h('p', {class: 'bad'}, job.partial && `Its output is partial: ${job.partial}.`),
    h('p', {class: 'bad'}, run?.error && `Its stages cannot be read just now: ${run.error}`),
    h('p', {class: 'quiet'}, !run && 'Asking for its stages…'),
    h('p', {class: 'quiet'}, status?.error && `Its history cannot be read: ${status.error}`),
    reuse(status),
    historyView(job, status, when(night.now)),
    h('div', {}, run?.stages?.map((stage, i) => stageView({...stage, stopped: job.ended && job.state !== 'finished'}, i, run.sites, colour, pointed))),
    run?.sql && h('details', {}, h('summary', {}, 'SQL'), h('pre', {}, run.sql)),
  ];
}
