// The keeper's rows, in IndexedDB.
//
// Each write leaves a new stamp, and needs the last one that its keeper saw. So a tab that was frozen
// while another took over, or whose storage the browser has erased, can store nothing.

/** @typedef {{stamp: string, format: number, usage: Usage}} Head */

/** @template T @param {IDBRequest<T>} request @returns {Promise<T>} */
const answer = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

const RECHECK_MS = 500;

class NotOwner extends Error {
  message = "another tab has taken the storage over, or it was erased";
}

export class Storage {
  /** @type {string | undefined} */
  #stamp;
  /** @type {IDBDatabase | undefined} */
  #database;
  #name;
  #onLost;

  /** @param {string} name @param {() => void} onLost */
  constructor(name, onLost) {
    this.#name = name;
    this.#onLost = onLost;
  }

  /** Becomes the owner, and returns what is stored. */
  async take() {
    const { held, rows } = await this.#transact("readonly", async (rows, head) => {
      /** @type {Partial<Head>} */
      const held = (await answer(head.get(0))) ?? {};
      const [keys, values] = await Promise.all([answer(rows.getAllKeys()), answer(rows.getAll())]);
      return { held, rows: keys.map((key, index) => ({ key: String(key), value: values[index] })) };
    });
    this.#stamp = held.stamp;
    // On a full disk, the first write that succeeds does this.
    await this.write(held, () => {});
    return { ...held, rows };
  }

  /** Returns why it failed, if another try may succeed.
   * @param {Partial<Head>} fields @param {(rows: IDBObjectStore) => void} change */
  async write(fields, change) {
    const stamp = crypto.randomUUID();
    try {
      await this.#transact("readwrite", async (rows, head) => {
        if (!(await this.#isOwner(head))) throw new NotOwner();
        head.put({ ...fields, stamp }, 0);
        change(rows);
      });
      this.#stamp = stamp;
    } catch (error) {
      if (error instanceof NotOwner) throw error;
      return String(error);
    }
  }

  /** It needs no room. */
  erase() {
    return this.#transact("readwrite", (rows, head) => Promise.all([rows.clear(), head.clear()].map(answer)));
  }

  close() {
    this.#database?.close();
  }

  async #open() {
    const request = indexedDB.open(this.#name, 1);
    request.onupgradeneeded = () => {
      for (const table of ["rows", "head"]) request.result.createObjectStore(table);
    };
    const onclose = () => this.#onClosed();
    return Object.assign(await answer(request), { onclose, onversionchange: this.#onLost });
  }

  /** A browser closes the database when it erases it, but also when the disk is full. */
  #onClosed() {
    this.#database = undefined;
    this.#checkOwner();
  }

  /** It cannot be opened while either goes on. */
  #checkOwner() {
    this.#transact("readonly", (_, head) => this.#isOwner(head)).then(
      (isOwner) => isOwner || this.#onLost(),
      () => setTimeout(() => this.#checkOwner(), RECHECK_MS),
    );
  }

  /** @param {IDBObjectStore} head */
  async #isOwner(head) {
    return (await answer(head.get(0)))?.stamp === this.#stamp;
  }

  /** @template T @param {IDBTransactionMode} mode
   * @param {(rows: IDBObjectStore, head: IDBObjectStore) => Promise<T>} work */
  async #transact(mode, work) {
    this.#database ??= await this.#open();
    const transaction = this.#database.transaction(["rows", "head"], mode, { durability: "strict" });
    const committed = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    const worked = work(transaction.objectStore("rows"), transaction.objectStore("head")).catch((error) => {
      // Else half of the work would be committed. It fails if the browser has already ended it.
      Promise.resolve()
        .then(() => transaction.abort())
        .catch(() => {});
      throw error;
    });
    return (await Promise.all([worked, committed]))[0];
  }
}
