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

class NotOwner extends Error {
  message = "another tab has taken the storage over, or it was erased";
}

export class Storage {
  /** @type {string | undefined} */
  #stamp;
  #database;

  /** @param {IDBDatabase} database */
  constructor(database) {
    this.#database = database;
  }

  /** @param {string} name @param {() => void} onLost */
  static async open(name, onLost) {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => {
      for (const table of ["rows", "head"]) request.result.createObjectStore(table);
    };
    return new Storage(Object.assign(await answer(request), { onclose: onLost, onversionchange: onLost }));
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
        if ((await answer(head.get(0)))?.stamp !== this.#stamp) throw new NotOwner();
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

  /** @template T @param {IDBTransactionMode} mode
   * @param {(rows: IDBObjectStore, head: IDBObjectStore) => Promise<T>} work */
  async #transact(mode, work) {
    const transaction = this.#database.transaction(["rows", "head"], mode, { durability: "strict" });
    const committed = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    const worked = work(transaction.objectStore("rows"), transaction.objectStore("head")).catch((error) => {
      // Else half of the work would be committed.
      queueMicrotask(() => transaction.error || transaction.abort());
      throw error;
    });
    return (await Promise.all([worked, committed]))[0];
  }
}
