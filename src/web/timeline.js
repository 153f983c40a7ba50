// One robot's frames, leases and epochs. It keeps what it has seen, so a dead relay's part stays.
'use strict';

const TIMELINE_S = 30;
const OUTCOMES = { dispatched: 'sent to a server', plan: 'became a plan', no_plan: 'gave no plan' };

class Timeline {
  constructor(id) {
    this.id = id;
    this.events = new Map();
  }

  show(events, silentS) {
    const now = performance.now() / 1000;
    for (const [key, event] of this.events) {
      if (event.at < now - 2 * TIMELINE_S) this.events.delete(key);
    }
    for (const event of events) {
      const key = [event.relay, event.epoch, event.kind, event.frame].join();
      this.events.set(key, { ...event, at: now - event.ago_s });
    }
    const all = [...this.events.values()].sort((a, b) => a.at - b.at);

    const shown = byId(this.id).clientWidth < 500 ? TIMELINE_S / 2 : TIMELINE_S;
    const { plot, x } = timeAxis(this.id, { from: -shown, to: 2, height: 100, left: 56 });
    const lanes = { frames: 2, answers: 22, leases: 42, epochs: 62 };
    for (const [name, y] of Object.entries(lanes)) plot.append(svg('text', { y: y + 12 }, name));
    const bar = (kind, lane, from, to, title) => {
      if (to < now - shown) return;
      const left = x(from - now);
      plot.append(svg('rect',
        { class: kind, x: left, width: Math.max(x(to - now) - left, 2), y: lane, height: 16 },
        svg('title', {}, title)));
    };

    for (const { kind, at, frame, lease_s } of all) {
      if (kind === 'attached') continue;
      const lane = kind === 'dispatched' ? lanes.frames : lanes.answers;
      bar(kind, lane, at, at, `Frame ${frame}: ${OUTCOMES[kind] ?? kind}`);
      if (kind === 'plan') bar('lease', lanes.leases, at, at + lease_s, `Lease from frame ${frame}`);
    }
    const firsts = new Map();
    for (const event of all) {
      const label = `${event.epoch} on ${event.relay}`;
      if (!firsts.has(label)) firsts.set(label, event.at);
    }
    [...firsts].forEach(([label, from], i, epochs) => {
      const to = i + 1 < epochs.length ? epochs[i + 1][1] - 0.1 : now - silentS;
      bar('epoch', lanes.epochs, from, to, `Epoch ${label}`);
      if (x(to - now) - x(from - now) < 7 * label.length) return;
      plot.append(svg('text', { x: x(from - now) + 4, y: lanes.epochs + 12 }, label));
    });
  }
}
